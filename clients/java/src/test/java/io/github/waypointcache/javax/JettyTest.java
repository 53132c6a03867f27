package io.github.waypointcache.javax;

import io.github.waypointcache.support.FilterContract;
import io.github.waypointcache.support.Servers.Running;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import javax.servlet.DispatcherType;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.servlet.ErrorPageErrorHandler;
import org.eclipse.jetty.servlet.FilterHolder;
import org.eclipse.jetty.servlet.ServletContextHandler;
import org.eclipse.jetty.servlet.ServletHolder;

class JettyTest extends FilterContract {
  @Override
  protected Running start(Path dir) throws Exception {
    Server jetty = new Server(new InetSocketAddress("127.0.0.1", 0));
    ServletContextHandler context = new ServletContextHandler(jetty, "/");
    context.addServlet(new ServletHolder(new Pricing()), "/");
    FilterHolder filter = new FilterHolder(new WaypointFilter(request -> isEntryPoint(request.getServletPath())));
    context.addFilter(filter, "/*", EnumSet.allOf(DispatcherType.class));
    ErrorPageErrorHandler errors = new ErrorPageErrorHandler();
    errors.addErrorPage(410, "/gone");
    context.setErrorHandler(errors);
    jetty.start();
    return new Running(jetty.getURI(), jetty::stop);
  }
}
