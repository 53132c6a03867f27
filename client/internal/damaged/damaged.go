// Package damaged tells middleware that a token which came ahead of it was bad, so that it starts no session in its place.
package damaged

import "context"

type key struct{}

// With returns a context that has the token's error.
func With(ctx context.Context, err error) context.Context { return context.WithValue(ctx, key{}, err) }

// In returns that error, or nil.
func In(ctx context.Context) error {
	err, _ := ctx.Value(key{}).(error)
	return err
}
