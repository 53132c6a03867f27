package wpgrpc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// opensLate reports whether a call has one request, which its caller may send after further cache
// calls. A generated stub sends it at once, and marks its calls as static.
func opensLate(desc *grpc.StreamDesc, opts []grpc.CallOption) bool {
	return !desc.ClientStreams && !slices.ContainsFunc(opts, func(opt grpc.CallOption) bool {
		_, static := opt.(grpc.StaticMethodCallOption)
		return static
	})
}

// lateStream begins its call with the request, so that the token covers all that came before that.
// A mark would do too, but would cost the callee a sync. It is for a caller that waits for a reply first.
type lateStream struct {
	ctx    context.Context
	open   func(withMark bool) (grpc.ClientStream, error)
	once   sync.Once
	stream grpc.ClientStream
	err    error
	isOpen atomic.Bool
}

func (s *lateStream) begin(withMark bool) error {
	s.once.Do(func() {
		s.stream, s.err = s.open(withMark)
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
