package wpgrpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"

	"github.com/waypoint-cache/waypoint/client"
)

var errBegunAgain = errors.New("waypoint: the call begins again with a later token")

// isExpectedToBegin reports whether interceptors that retry rely on hearing from NewStream that a call
// failed. They do for generated stubs, which mark their calls as static, and when there is no connection.
func isExpectedToBegin(conn *grpc.ClientConn, opts []grpc.CallOption) bool {
	return conn.GetState() != connectivity.Ready || slices.ContainsFunc(opts, func(opt grpc.CallOption) bool {
		_, static := opt.(grpc.StaticMethodCallOption)
		return static
	})
}

// lateStream is a call with one request. It begins with that request, so that the token covers all that came
// before. A mark would do too, but would cost the callee a sync. It is for a caller that waits for a reply first.
type lateStream struct {
	ctx     context.Context
	session *client.Session
	open    func(ctx context.Context, withMark bool, opts []grpc.CallOption) (grpc.ClientStream, error)
	opts    []grpc.CallOption
	early   *earlyCall // nil unless beginEarly made one

	once   sync.Once
	stream grpc.ClientStream
	err    error
	isOpen atomic.Bool
}

// earlyCall began ahead of its request. It serves if the session has not moved by then.
type earlyCall struct {
	stream grpc.ClientStream
	token  string
	cancel context.CancelCauseFunc
}

func (s *lateStream) beginEarly() (err error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	opts := slices.Clone(s.opts)
	for i, opt := range opts {
		if finish, ok := opt.(grpc.OnFinishCallOption); ok {
			opts[i] = grpc.OnFinish(func(err error) {
				if !errors.Is(context.Cause(ctx), errBegunAgain) {
					finish.OnFinish(err)
				}
			})
		}
	}
	s.early = &earlyCall{token: s.session.Export(), cancel: cancel}
	s.early.stream, err = s.open(ctx, false, opts)
	return err
}

// abandon returns once gRPC has done with the call's options.
func (c *earlyCall) abandon() {
	c.cancel(errBegunAgain)
	for err := error(nil); err == nil; {
		err = c.stream.RecvMsg(new(any))
	}
}

func (s *lateStream) begin(withMark bool) error {
	s.once.Do(func() {
		if s.early != nil && !withMark && s.early.token == s.session.Export() {
			s.stream = s.early.stream
		} else {
			if s.early != nil {
				s.early.abandon()
			}
			s.stream, s.err = s.open(s.ctx, withMark, s.opts)
		}
		s.isOpen.Store(s.err == nil)
	})
	return s.err
}

func (s *lateStream) SendMsg(message any) error {
	if err := s.begin(false); err != nil {
		return err
	}
	return s.stream.SendMsg(message)
}

func (s *lateStream) CloseSend() error {
	if err := s.begin(false); err != nil {
		return err
	}
	return s.stream.CloseSend()
}

func (s *lateStream) RecvMsg(message any) error {
	if err := s.begin(true); err != nil {
		return err
	}
	return s.stream.RecvMsg(message)
}

func (s *lateStream) Header() (metadata.MD, error) {
	if err := s.begin(true); err != nil {
		return nil, err
	}
	return s.stream.Header()
}

func (s *lateStream) Trailer() metadata.MD {
	if !s.isOpen.Load() {
		return nil
	}
	return s.stream.Trailer()
}

func (s *lateStream) Context() context.Context {
	if !s.isOpen.Load() {
		return s.ctx
	}
	return s.stream.Context()
}
