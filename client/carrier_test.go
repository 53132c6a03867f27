package client_test

import (
	"net/http"
	"slices"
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

// listCarrier has case-sensitive names in a list, as a Kafka record does.
type listCarrier struct{ fields [][2]string }

func (c *listCarrier) Set(key, value string) { c.fields = append(c.fields, [2]string{key, value}) }

func (c *listCarrier) Get(key string) string {
	if i := slices.IndexFunc(c.fields, func(field [2]string) bool { return field[0] == key }); i >= 0 {
		return c.fields[i][1]
	}
	return ""
}

func TestEveryCopyOfTheHeaderIsMerged(t *testing.T) {
	var tokens [2]string
	for n := range tokens {
		branch := client.WithSession(t.Context(), client.NewSession())
		sessiontest.Write(branch, t, n)
		message := client.MapCarrier{}
		must(t, client.Inject(branch, message))
		tokens[n] = message[client.Header]
	}
	for name, message := range map[string]client.Carrier{
		"map":  client.MapCarrier{client.Header: tokens[0], "WAYPOINT-token": tokens[1]},
		"http": http.Header{client.Header: {tokens[0]}, "Waypoint-Token": {"new", tokens[1]}},
		"list": &listCarrier{[][2]string{{client.Header, tokens[0]}, {"Waypoint-Token", tokens[1]}}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, err := client.Extract(t.Context(), message)
			must(t, err)
			sessiontest.Want(ctx, t, 0, 1)
		})
	}
}
