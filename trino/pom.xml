<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ledgerline</groupId>
    <artifactId>ledgerline</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ledgerline-trino</artifactId>
  <packaging>${module.packaging}</packaging>
  <name>${module.name}</name>
  <description>A read-only Trino connector over Ledgerline tables</description>

  <properties>
    <trino.version>483</trino.version>
    <!-- Without the profile below, nothing is built or fetched, and Maven's summary says so. -->
    <module.name>ledgerline-trino (skipped: it needs JDK 25)</module.name>
    <module.packaging>pom</module.packaging>
    <spotless.skip>true</spotless.skip>
  </properties>

  <profiles>
    <profile>
      <id>jdk25</id>
      <activation>
        <jdk>[25,)</jdk>
      </activation>
      <properties>
        <maven.compiler.release>25</maven.compiler.release>
        <module.name>ledgerline-trino</module.name>
        <module.packaging>jar</module.packaging>
        <spotless.skip>false</spotless.skip>
        <plugins>${project.build.directory}/plugin</plugins>
      </properties>

      <dependencyManagement>
        <dependencies>
          <!-- Trino's own release, since a plugin gets Jackson's annotations from the server. -->
          <dependency>
            <groupId>com.fasterxml.jackson</groupId>
            <artifactId>jackson-bom</artifactId>
            <version>2.22.1</version>
            <type>pom</type>
            <scope>import</scope>
          </dependency>
        </dependencies>
      </dependencyManagement>

      <dependencies>
        <!-- Trino gives a plugin these. -->
        <dependency>
          <groupId>io.trino</groupId>
          <artifactId>trino-spi</artifactId>
          <version>${trino.version}</version>
          <scope>provided</scope>
        </dependency>
        <dependency>
          <groupId>io.airlift</groupId>
          <artifactId>slice</artifactId>
          <version>2.8</version>
          <scope>provided</scope>
        </dependency>
        <dependency>
          <groupId>com.fasterxml.jackson.core</groupId>
          <artifactId>jackson-annotations</artifactId>
          <scope>provided</scope>
        </dependency>
        <!-- Before Ledgerline's modules, so that Trino's reader gets its own release of Parquet. -->
        <dependency>
          <groupId>io.trino</groupId>
          <artifactId>trino-parquet</artifactId>
          <version>${trino.version}</version>
        </dependency>
        <dependency>
          <groupId>io.trino</groupId>
          <artifactId>trino-plugin-toolkit</artifactId>
          <version>${trino.version}</version>
        </dependency>
        <dependency>
          <groupId>dev.ledgerline</groupId>
          <artifactId>ledgerline-client</artifactId>
          <version>${project.version}</version>
        </dependency>
        <dependency>
          <groupId>dev.ledgerline</groupId>
          <artifactId>ledgerline-parquet</artifactId>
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
          <artifactId>slf4j-jdk14</artifactId>
          <scope>runtime</scope>
        </dependency>
        <dependency>
          <groupId>io.trino</groupId>
          <artifactId>trino-main</artifactId>
          <version>${trino.version}</version>
          <scope>test</scope>
        </dependency>
        <dependency>
          <groupId>dev.ledgerline</groupId>
          <artifactId>ledgerline-s3</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
        <dependency>
          <groupId>dev.ledgerline</groupId>
          <artifactId>ledgerline-command</artifactId>
          <version>${project.version}</version>
          <scope>test</scope>
        </dependency>
        <dependency>
          <groupId>dev.ledgerline</groupId>
          <artifactId>ledgerline-api</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
        <dependency>
          <groupId>dev.ledgerline</groupId>
          <artifactId>ledgerline-command</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>

      <build>
        <plugins>
          <!-- These two fill the folder that goes into Trino. -->
          <plugin>
            <artifactId>maven-jar-plugin</artifactId>
            <configuration>
              <outputDirectory>${plugins}/ledgerline</outputDirectory>
            </configuration>
          </plugin>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <id>libraries</id>
                <configuration>
                  <outputDirectory>${plugins}/ledgerline</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <!-- The tests have Trino load that folder. -->
          <plugin>
            <artifactId>maven-failsafe-plugin</artifactId>
            <version>3.5.4</version>
            <executions>
              <execution>
                <goals>
                  <goal>integration-test</goal>
                  <goal>verify</goal>
                </goals>
                <configuration>
                  <argLine>-Xmx3g -XX:TieredStopAtLevel=1 --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED
                    --sun-misc-unsafe-memory-access=allow -Duser.timezone=America/Sao_Paulo</argLine>
                  <trimStackTrace>false</trimStackTrace>
                  <properties>
                    <configurationParameters>
                      junit.jupiter.execution.timeout.default = 5m
                      junit.jupiter.execution.timeout.threaddump.enabled = true
                    </configurationParameters>
                  </properties>
                  <forkedProcessTimeoutInSeconds>900</forkedProcessTimeoutInSeconds>
                  <environmentVariables>
                    <AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED>
                  </environmentVariables>
                  <systemPropertyVariables>
                    <checkout>${maven.multiModuleProjectDirectory}</checkout>
                    <plugins>${plugins}</plugins>
                  </systemPropertyVariables>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
