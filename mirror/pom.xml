<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.finchpost</groupId>
    <artifactId>finchpost</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>finchpost-mirror</artifactId>
  <description>The volunteer mirror node.</description>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-replica</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-replica</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <!-- The sync tests follow the real origin feed. -->
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-origin</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
