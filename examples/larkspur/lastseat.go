package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

const buyersInARegion = 4

// ticketOffice sells seats in one region. Its answer names the buyer who has the seat.
// The seat's key is decided in one region, so offices everywhere name the same buyer.
func ticketOffice(cache *client.Client, seat string) http.Handler {
	const pattern = "POST /buy/{id}"
	return wphttp.Handler(route(pattern, func(ctx context.Context, buyer string) ([]byte, error) {
		return cache.GetOrSet(ctx, "seat:"+seat, []byte(buyer), time.Hour)
	}), pattern)
}

// buy asks again after a failure. That is safe: a buyer whose first request won is told so by the second.
func buy(ctx context.Context, office, buyer string) (holder string, err error) {
	for try := range 4 {
		time.Sleep(time.Duration(try) * time.Second)
		if holder, err = call(ctx, http.DefaultClient, http.MethodPost, office+"/buy/"+buyer); err == nil {
			break
		}
	}
	return holder, err
}

// sellLastSeat has buyers in every region ask for one seat at once.
func sellLastSeat(ctx context.Context, out io.Writer, s *stage) error {
	var buyers errgroup.Group
	names, told := make([]string, len(regions)*buyersInARegion), make([]string, len(regions)*buyersInARegion)
	for r, region := range regions {
		office := s.serve(ticketOffice(s.regional[r], "LK1:12A"))
		for i := r * buyersInARegion; i < (r+1)*buyersInARegion; i++ {
			names[i] = fmt.Sprintf("buyer-%d-in-%s", i+1, region)
			buyers.Go(func() (err error) {
				told[i], err = buy(ctx, office, names[i])
				return err
			})
		}
	}
	if err := buyers.Wait(); err != nil {
		return err
	}
	sold := 0
	for i, holder := range told {
		if holder != told[0] {
			return fmt.Errorf("the seat went to both %s and %s; that is a bug in Waypoint", told[0], holder)
		} else if holder == names[i] {
			sold++
		}
	}
	fmt.Fprintf(out, "\n%d buyers in %d regions asked for the last seat at once, and %d got it: %s.\n", len(names), len(regions), sold, told[0])
	return nil
}
