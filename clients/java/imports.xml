<?xml version="1.0"?>
<!DOCTYPE import-control PUBLIC "-//Checkstyle//DTD ImportControl Configuration 1.4//EN" "https://checkstyle.org/dtds/import_control_1_4.dtd">
<!-- The core imports only the JDK, each adapter only its own library too, and no packages import each other. -->
<import-control pkg="io.github.waypointcache">
  <allow pkg="java"/>
  <allow pkg="javax.net.ssl"/>
  <allow pkg="io.github.waypointcache" exact-match="true"/>
  <allow pkg="io.github.waypointcache.WatchEvent"/>
  <allow pkg="io.github.waypointcache.WaypointException"/>
  <allow pkg="io.github.waypointcache.Caller"/>
  <allow pkg="io.github.waypointcache.internal"/>
  <subpackage name="internal.wire" strategyOnMismatch="disallowed">
    <allow pkg="java"/>
  </subpackage>
  <subpackage name="internal.token" strategyOnMismatch="disallowed">
    <allow pkg="java"/>
    <allow pkg="io.github.waypointcache.internal.wire"/>
  </subpackage>
  <subpackage name="internal.net" strategyOnMismatch="disallowed">
    <allow pkg="java"/>
    <allow pkg="javax.net.ssl"/>
    <allow pkg="io\.github\.waypointcache\.internal\.(wire|token|net)" regex="true"/>
  </subpackage>
  <subpackage name="grpc"><allow pkg="io.grpc"/></subpackage>
  <subpackage name="jakarta"><allow pkg="jakarta.servlet"/></subpackage>
  <subpackage name="javax"><allow pkg="javax.servlet"/></subpackage>
  <subpackage name="spring"><allow pkg="org.springframework"/></subpackage>
</import-control>
