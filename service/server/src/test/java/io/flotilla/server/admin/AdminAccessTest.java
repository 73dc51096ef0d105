package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Role;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class AdminAccessTest {
  /**
   * Fails for a new request that has no route, or that changes the cluster and is sent as a GET.
   */
  @ParameterizedTest
  @MethodSource("listRequestTypes")
  void onlyQueriesAreOpenToTheReadOnlyRole(Class<?> type) throws ReflectiveOperationException {
    AdminCall call = AdminCall.encodeRequest(createRequest(type));
    Role role = AdminRoutes.getRequiredRole(HttpMethod.valueOf(call.method()), call.path());
    boolean isQuery = type.getSimpleName().matches("(Get|List|Describe)[A-Z].*");
    assertThat(role).isGreaterThanOrEqualTo(isQuery ? Role.READ_ONLY : Role.OPERATOR);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /",
    "GET, /metrics",
    "GET, /v1/future-route",
    "GET, /health/live/../../v1/status",
    "POST, /health/live",
    "DELETE, /v1/topics"
  })
  void requestWithoutCredentialsReachesNoHandler(String method, String path) {
    var channel = new EmbeddedChannel(new AdminAccessHandler(() -> null, () -> false, () -> false));
    channel.writeInbound(
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), path));
    assertThat(channel.inboundMessages()).isEmpty();
    assertThat(channel.<FullHttpResponse>readOutbound().status())
        .isEqualTo(HttpResponseStatus.UNAUTHORIZED);
  }

  @ParameterizedTest
  @CsvSource({"true, false, 401", "false, false, 503", "false, true, 503"})
  void unknownUserIsRefusedFinallyOnlyByRecentPolicy(
      boolean recent, boolean expired, int expectedStatus) throws GeneralSecurityException {
    List<HttpResponse> responses = new ArrayList<>();
    var recorder =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            responses.add((HttpResponse) message);
          }
        };
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(false);
    var channel =
        new EmbeddedChannel(
            new SslHandler(engine),
            recorder,
            new AdminAccessHandler(() -> AccessPolicy.EMPTY, () -> expired, () -> recent),
            new ChannelInboundHandlerAdapter());
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/status");
    String credentials = Base64.getEncoder().encodeToString("alice:password".getBytes(UTF_8));
    request.headers().set(HttpHeaderNames.AUTHORIZATION, "Basic " + credentials);

    channel.pipeline().context(recorder).fireChannelRead(request);

    assertThat(responses).map(response -> response.status().code()).containsExactly(expectedStatus);
  }

  static Stream<Class<?>> listRequestTypes() {
    return listRecords(AdminRequest.class);
  }

  private static Stream<Class<?>> listRecords(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(AdminAccessTest::listRecords)
        : Stream.of(type);
  }

  private static AdminRequest createRequest(Class<?> type) throws ReflectiveOperationException {
    Class<?>[] parameterTypes =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getType).toArray(Class[]::new);
    Object[] arguments = Stream.of(parameterTypes).map(AdminAccessTest::createValue).toArray();
    return (AdminRequest) type.getConstructor(parameterTypes).newInstance(arguments);
  }

  private static Object createValue(Class<?> type) {
    if (type.isEnum()) {
      return type.getEnumConstants()[0];
    }
    return type == String.class ? "x" : Array.get(Array.newInstance(type, 1), 0);
  }
}
