<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats>
    <format>tar.gz</format>
  </formats>

  <!-- One folder of jars for each module that has commands. The launcher puts together those that a command needs. -->
  <moduleSets>
    <moduleSet>
      <useAllReactorProjects>true</useAllReactorProjects>
      <includes>
        <include>dev.ledgerline:ledgerline-cli</include>
        <include>dev.ledgerline:ledgerline-rows</include>
        <include>dev.ledgerline:ledgerline-delta</include>
        <include>dev.ledgerline:ledgerline-bench</include>
      </includes>
      <binaries>
        <outputDirectory>lib/${module.artifactId}</outputDirectory>
        <unpack>false</unpack>
        <includeDependencies>false</includeDependencies>
      </binaries>
    </moduleSet>
  </moduleSets>

  <files>
    <file>
      <source>../ledgerline</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>../cli/src/main/resources/commands.txt</source>
      <outputDirectory>lib</outputDirectory>
    </file>
  </files>

  <fileSets>
    <fileSet>
      <directory>../cli/target/lib</directory>
      <outputDirectory>lib/ledgerline-cli</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../rows/target/lib</directory>
      <outputDirectory>lib/ledgerline-rows</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../delta/target/lib</directory>
      <outputDirectory>lib/ledgerline-delta</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../verification/bench/target/lib</directory>
      <outputDirectory>lib/ledgerline-bench</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>target/wheel</directory>
      <outputDirectory>python</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>LICENSE</include>
        <include>docs/**</include>
        <include>ops/**</include>
        <!-- What the manual links to. -->
        <include>journal/**</include>
        <include>examples/*/pom.xml</include>
        <include>examples/*/src/**</include>
        <include>verification/*/README.md</include>
        <include>core/README.md</include>
        <include>format/README.md</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
