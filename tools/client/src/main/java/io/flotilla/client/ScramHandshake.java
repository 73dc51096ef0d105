package io.flotilla.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.Promise;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Map;
import java.util.UUID;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/** Authenticates one connection with SCRAM-SHA-256, and then leaves its pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // Write failures arrive in exceptionCaught.
final class ScramHandshake extends LengthFieldBasedFrameDecoder {
  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final short VERSION = 1;
  private static final int REQUEST_HEADER_BYTES = 10;
  private static final int MAX_RESPONSE_BYTES = 16 * 1024;

  private final ScramPassword password;
  private final Promise<Channel> result;
  private final ClientFirstMessage firstMessage;
  private int responseCount;
  private byte @Nullable [] expectedSignature;

  ScramHandshake(ScramPassword password, Promise<Channel> result) {
    super(MAX_RESPONSE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    this.password = password;
    this.result = result;
    firstMessage =
        new ClientFirstMessage(
            ScramFormatter.saslName(password.user), UUID.randomUUID().toString(), Map.of());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    sendRequest(context, new SaslHandshakeRequestData().setMechanism(MECHANISM.mechanismName()));
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
    if (super.decode(context, input) instanceof ByteBuf frame) {
      try {
        int correlationIdBytes = Integer.BYTES;
        handleResponse(
            context, new ByteBufferAccessor(frame.skipBytes(correlationIdBytes).nioBuffer()));
      } catch (SaslException e) {
        result.tryFailure(e);
      } finally {
        frame.release();
      }
    }
    return null;
  }

  private void handleResponse(ChannelHandlerContext context, ByteBufferAccessor body)
      throws SaslException, GeneralSecurityException {
    if (responseCount++ == 0) {
      Errors error = Errors.forCode(new SaslHandshakeResponseData(body, VERSION).errorCode());
      if (error != Errors.NONE) {
        throw new SaslException("the node refuses %s: %s".formatted(MECHANISM, error));
      }
      sendRequest(context, new SaslAuthenticateRequestData().setAuthBytes(firstMessage.toBytes()));
      return;
    }
    var response = new SaslAuthenticateResponseData(body, VERSION);
    if (response.errorCode() != Errors.NONE.code()) {
      throw new SaslException("%s (user=%s)".formatted(response.errorMessage(), password.user));
    }
    if (expectedSignature == null) {
      byte[] proof = createProof(new ServerFirstMessage(response.authBytes()));
      sendRequest(context, new SaslAuthenticateRequestData().setAuthBytes(proof));
    } else if (MessageDigest.isEqual(
        expectedSignature, new ServerFinalMessage(response.authBytes()).serverSignature())) {
      context.pipeline().remove(this);
      result.trySuccess(context.channel());
    } else {
      throw new SaslException("the node's SCRAM signature is invalid");
    }
  }

  private byte[] createProof(ServerFirstMessage challenge)
      throws SaslException, GeneralSecurityException {
    if (!challenge.nonce().startsWith(firstMessage.nonce())
        || challenge.iterations() < MECHANISM.minIterations()
        || challenge.iterations() > MECHANISM.maxIterations()) {
      throw new SaslException(
          "the node's SCRAM challenge is invalid: iterationCount=" + challenge.iterations());
    }
    var formatter = new ScramFormatter(MECHANISM);
    byte[] salted = password.getSaltedPassword(formatter, challenge.salt(), challenge.iterations());
    var message =
        new ClientFinalMessage(firstMessage.gs2Header().getBytes(UTF_8), challenge.nonce());
    message.proof(formatter.clientProof(salted, firstMessage, challenge, message));
    expectedSignature =
        formatter.serverSignature(formatter.serverKey(salted), firstMessage, challenge, message);
    return message.toBytes();
  }

  /** Version 1 of both APIs has the header without tagged fields. */
  private void sendRequest(ChannelHandlerContext context, ApiMessage request) {
    ByteBuffer body = MessageUtil.toByteBufferAccessor(request, VERSION).buffer();
    ByteBuf frame = Unpooled.buffer().writeInt(REQUEST_HEADER_BYTES + body.remaining());
    frame.writeShort(request.apiKey()).writeShort(VERSION).writeInt(responseCount);
    frame.writeShort(0); // An empty client ID.
    context.writeAndFlush(frame.writeBytes(body), context.voidPromise());
  }
}
