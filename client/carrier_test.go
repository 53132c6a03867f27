package client_test

import (
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
)

func TestMessageJoinsTheRequestThatBroughtIt(t *testing.T) {
	message := client.MapCarrier{}
	must(t, client.Inject(sessiontest.Begin(t), message))
	request, _, err := client.Accept(t.Context(), nil, true)
	must(t, err)
	sessiontest.Write(request, t, 1)
	ctx, err := client.Extract(request, message)
	must(t, err)
	sessiontest.Write(ctx, t, 2)
	sessiontest.Want(ctx, t, 0, 1, 2)
	sessiontest.Want(request, t, 0, 1, 2)
}

func TestMessagesOfAConsumerStayApart(t *testing.T) {
	ctx := sessiontest.Begin(t)
	for n := 1; n <= 2; n++ {
		next, err := client.Extract(ctx, client.MapCarrier{client.Header: "new"})
		must(t, err)
		sessiontest.Write(next, t, n)
		sessiontest.Want(next, t, n)
		ctx = next //nolint:fatcontext // the mistake that must do no harm
	}
}
