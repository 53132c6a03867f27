package io.github.waypointcache.support;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.Servlet;
import java.net.URI;
import java.nio.file.Path;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.ErrorPage;
import org.apache.tomcat.util.descriptor.web.FilterDef;
import org.apache.tomcat.util.descriptor.web.FilterMap;

/** Starts Tomcat as an application would, on a free port of the loopback. */
public final class Servers {
  private Servers() {}

  /** A server that is running. */
  public record Running(URI url, AutoCloseable stopper) {}

  /** Sends every path to one servlet, and a 410 on to /gone. */
  public static Running tomcat(Path dir, Filter filter, Servlet servlet) throws LifecycleException {
    Tomcat tomcat = new Tomcat();
    tomcat.setSilent(true);
    tomcat.setBaseDir(dir.toString());
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    Context context = tomcat.addContext("", null);
    Tomcat.addServlet(context, "service", servlet).setAsyncSupported(true);
    context.addServletMapping("/", "service");

    FilterDef definition = new FilterDef();
    definition.setFilterName("waypoint");
    definition.setFilter(filter);
    definition.setAsyncSupported("true");
    context.addFilterDef(definition);
    FilterMap mapping = new FilterMap();
    mapping.setFilterName("waypoint");
    mapping.addURLPattern("/*");
    for (DispatcherType type : DispatcherType.values()) {
      mapping.setDispatcher(type.name());
    }
    context.addFilterMap(mapping);
    ErrorPage gone = new ErrorPage();
    gone.setErrorCode(410);
    gone.setLocation("/gone");
    context.addErrorPage(gone);

    tomcat.start();
    return new Running(URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort()), () -> {
      tomcat.stop();
      tomcat.destroy();
    });
  }
}
