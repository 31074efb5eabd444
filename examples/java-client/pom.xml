<?xml version="1.0" encoding="UTF-8"?>
<!-- A project of its own, as yours would be. After 'mvn install -DskipTests' in Ledgerline's checkout, run:
     mvn -q compile exec:java -Dexec.args=http://127.0.0.1:7420 -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>ingest</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <exec.mainClass>com.example.Ingest</exec.mainClass>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.ledgerline</groupId>
      <artifactId>ledgerline-client</artifactId>
      <version>0.5.0</version>
    </dependency>
  </dependencies>
</project>
