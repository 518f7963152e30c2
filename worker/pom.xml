<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.skyshard</groupId>
    <artifactId>skyshard</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>skyshard-worker</artifactId>
  <description>Convoys and lookups.</description>
  <dependencies>
    <dependency>
      <groupId>org.skyshard</groupId>
      <artifactId>skyshard-ingest</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
