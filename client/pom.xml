<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ledgerline</groupId>
    <artifactId>ledgerline</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>ledgerline-client</artifactId>
  <description>The Java client: safe retries, failover and streamed plans</description>

  <dependencies>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.httpcomponents.core5</groupId>
      <artifactId>httpcore5</artifactId>
      <version>${httpcore.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-api</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
