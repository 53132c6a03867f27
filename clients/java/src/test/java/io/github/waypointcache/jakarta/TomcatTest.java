package io.github.waypointcache.jakarta;

import io.github.waypointcache.support.FilterContract;
import io.github.waypointcache.support.Servers;
import io.github.waypointcache.support.Servers.Running;
import java.nio.file.Path;

class TomcatTest extends FilterContract {
  @Override
  protected Running start(Path dir) throws Exception {
    return Servers.tomcat(dir, new WaypointFilter(request -> isEntryPoint(request.getServletPath())), new Pricing());
  }
}
