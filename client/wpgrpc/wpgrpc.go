// Package wpgrpc carries a Waypoint session over gRPC, in the waypoint-token
// metadata of each call and back in its trailer.
//
// Pass ServerOptions to grpc.NewServer, and DialOptions to grpc.NewClient. A
// stream carries the token when it opens and when it ends; a message that must
// carry one of its own needs a field for it.
package wpgrpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/waypoint-cache/waypoint/client"
)

// ServerOptions returns interceptors that give each call's context the caller's
// session, and send its token back.
//
// A call with a bad token, or with none, fails with InvalidArgument. Only an
// entry point may be called without a token; that starts a new session. Entry
// points are full method names ("/shop.Search/Find") or whole services
// ("/grpc.health.v1.Health/").
func ServerOptions(entryPoints ...string) []grpc.ServerOption {
	e := entries(slices.Clone(entryPoints))
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(e.unary), grpc.ChainStreamInterceptor(e.stream)}
}

type entries []string

// serve runs a handler in the session of the incoming call.
func (e entries) serve(ctx context.Context, method string, handler func(context.Context) error) error {
	session := client.NewSession()
	err := session.MergeHeader(metadata.ValueFromIncomingContext(ctx, client.Header))
	service := method[:strings.LastIndexByte(method, '/')+1]
	entry := slices.Contains(e, method) || slices.Contains(e, service)
	if err != nil && (!entry || !errors.Is(err, client.ErrNoToken)) {
		return status.Errorf(codes.InvalidArgument, "%s: %v", method, err)
	}
	err = handler(client.WithSession(ctx, session))
	// This fails only if the call is already over, and nobody hears the answer.
	_ = grpc.SetTrailer(ctx, metadata.Pairs(client.Header, session.Export()))
	return err
}

func (e entries) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	err = e.serve(ctx, info.FullMethod, func(ctx context.Context) error {
		response, err = handler(ctx, request)
		return err
	})
	return response, err
}

func (e entries) stream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return e.serve(stream.Context(), info.FullMethod, func(ctx context.Context) error {
		return handler(service, serverStream{stream, ctx})
	})
}

type serverStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s serverStream) Context() context.Context { return s.ctx }

// DialOptions returns interceptors that send the token of the session in each
// call's context, and merge the one that comes back. Parallel calls may share a
// session.
//
// A call whose context has no session fails with client.ErrNoSession. One that
// succeeds with no token coming back fails with client.ErrNoToken.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(callUnary), grpc.WithChainStreamInterceptor(callStream)}
}

func outgoing(ctx context.Context) (context.Context, *client.Session, error) {
	session, err := client.SessionFrom(ctx)
	if err != nil {
		return nil, nil, err
	}
	return metadata.AppendToOutgoingContext(ctx, client.Header, session.Export()), session, nil
}

// finish merges the trailer of a call that ended with outcome. A failed call
// may have written too, but its own error matters more than a missing token.
func finish(session *client.Session, trailer metadata.MD, outcome error) error {
	err := session.MergeHeader(trailer.Get(client.Header))
	if err != nil && (outcome == nil || errors.Is(outcome, io.EOF)) {
		return fmt.Errorf("in the trailer: %w", err)
	}
	return outcome
}

func callUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	ctx, session, err := outgoing(ctx)
	if err != nil {
		return err
	}
	var trailer metadata.MD
	err = invoke(ctx, method, request, response, conn, append(slices.Clip(opts), grpc.Trailer(&trailer))...)
	return finish(session, trailer, err)
}

func callStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, session, err := outgoing(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := open(ctx, desc, conn, method, opts...)
	if err != nil {
		return nil, err
	}
	return clientStream{stream, session, !desc.ServerStreams}, nil
}

type clientStream struct {
	grpc.ClientStream
	session  *client.Session
	oneReply bool
}

func (s clientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err == nil && !s.oneReply {
		return nil
	}
	return finish(s.session, s.Trailer(), err)
}
