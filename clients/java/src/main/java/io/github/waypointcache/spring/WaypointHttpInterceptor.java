package io.github.waypointcache.spring;

import io.github.waypointcache.Outgoing;
import io.github.waypointcache.Session;
import io.github.waypointcache.WaypointException;
import io.github.waypointcache.internal.web.FollowedInput;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import org.springframework.http.HttpMessage;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;

/**
 * Sends the token of the thread's session with each request of a {@code RestTemplate}, and merges the one that comes
 * back.
 *
 * <p>A successful response with no token fails with {@link WaypointException}, so call third parties without this. It
 * cannot see a redirect that the request factory follows, so turn those off if a service may use the cache before it
 * redirects.
 */
public final class WaypointHttpInterceptor implements ClientHttpRequestInterceptor {
  /** Makes an interceptor, which any number of templates may share. */
  public WaypointHttpInterceptor() {}

  @Override
  public ClientHttpResponse intercept(HttpRequest request, byte[] body, ClientHttpRequestExecution next)
      throws IOException {
    Outgoing outgoing = new Outgoing(Session.current(), tokensOf(request));
    request.getHeaders().set(Session.HEADER, outgoing.token());
    ClientHttpResponse response = next.execute(request, body);
    try {
      outgoing.merge(tokensOf(response));
      if (response.getRawStatusCode() / 100 == 2) {
        outgoing.requireToken();
      }
    } catch (IOException | RuntimeException e) {
      response.close();
      throw e;
    }
    return outgoing.isStream() ? followed(response, outgoing) : response;
  }

  private static List<String> tokensOf(HttpMessage message) {
    return Objects.requireNonNullElse(message.getHeaders().get(Session.HEADER), List.of());
  }

  /** This is a proxy because the interface's other methods differ between Spring's releases. */
  private static ClientHttpResponse followed(ClientHttpResponse response, Outgoing outgoing) {
    Class<?>[] types = {ClientHttpResponse.class};
    return (ClientHttpResponse) Proxy.newProxyInstance(types[0].getClassLoader(), types, (proxy, method, args) -> {
      try {
        Object result = method.invoke(response, args);
        return result instanceof InputStream ? new FollowedInput((InputStream) result, outgoing::bodyRead) : result;
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    });
  }
}
