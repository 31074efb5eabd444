<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ledgerline</groupId>
    <artifactId>ledgerline</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>ledgerline-cli</artifactId>
  <description>The command line</description>

  <dependencies>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-command</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-s3</artifactId>
      <version>${project.version}</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-command</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-api</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
