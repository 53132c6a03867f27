// Larkspur books flights through seven small services, on different
// servers of a three-region Waypoint cluster. A booking begins in a browser, and ends in
// a queue's worker, which gets each message twice. It runs the bookings twice: with the
// token dropped at the queue, and with it carried all the way. Then buyers in every
// region race for a last seat.
//
// Run it from a checkout, with Go and Node.js installed:
//
//	go run ./examples/larkspur
//
// The seat service also needs Python 3.11, as python3 or in $PYTHON, and the loyalty service a JDK 17.
// services.go, lastseat.go, payment/payment.mjs, seats/seats.py and miles/Miles.java are the parts to copy from.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

const bookings = 5

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Stdout)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, out io.Writer) error {
	fmt.Fprintln(out, "Building, and starting three regions of three servers...")
	var stage stage
	defer stage.close()
	if err := stage.open(ctx); err != nil {
		return err
	}
	if stage.seatsURL == "" {
		fmt.Fprintln(out, "Leaving out the seat service, which needs Python 3.11.")
	}
	if stage.milesURL == "" {
		fmt.Fprintln(out, "Leaving out the loyalty service, which needs a JDK 17.")
	}
	fmt.Fprintf(out, "Each booking cuts a $%s fare to $%s in us-east, and is charged in us-west.\nIt begins in a browser, and its message to billing is delivered twice.\n", listFare, saleFare)
	for _, carry := range []bool{false, true} {
		mode := map[bool]string{false: "off", true: "on"}[carry]
		fmt.Fprintf(out, "\nToken %s at the queue:\n", mode)
		larkspur, wrong := stage.deploy(ctx, carry), 0
		for n := 1; n <= bookings; n++ {
			right, err := book(ctx, out, &stage, larkspur, fmt.Sprintf("%s-%d", mode, n))
			if err != nil {
				return err
			}
			if !right {
				wrong++
			}
		}
		fmt.Fprintf(out, "  %d of %d charges were wrong with the token %s.\n", wrong, bookings, mode)
		if carry && wrong > 0 {
			return errors.New("a booking that carried its token read a stale fare; that is a bug in Waypoint")
		}
	}
	return sellLastSeat(ctx, out, &stage)
}

// book plays a customer, and reports whether the charge matched the quote.
func book(ctx context.Context, out io.Writer, s *stage, l *larkspur, id string) (right bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if err := listFlight(ctx, s, l, id); err != nil {
		return false, err
	}
	// A customer's browser knows nothing of tokens, but keeps cookies.
	jar, err := cookiejar.New(nil)
	if err != nil {
		return false, err
	}
	browser := &http.Client{Jar: jar}
	quote, err := call(ctx, browser, http.MethodPost, l.storefrontURL+"/quote/"+id)
	if err != nil {
		return false, err
	}
	booked, err := call(ctx, browser, http.MethodPost, l.storefrontURL+"/book/"+id)
	if err != nil {
		return false, err
	}
	select {
	case err = <-l.billed:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return false, err
	}
	charge, err := call(ctx, browser, http.MethodGet, l.receiptsURL+"/receipt/"+id)
	if err != nil {
		return false, err
	}
	if quote != saleFare || booked != quote {
		return false, fmt.Errorf("booking %s was quoted $%s and checked out at $%s; that is a bug in Waypoint", id, quote, booked)
	}
	fmt.Fprintf(out, "  booking %s: quoted $%s, charged $%s%s\n", id, quote, charge, map[bool]string{false: "  WRONG"}[charge == quote])
	return charge == quote, nil
}

// listFlight begins a booking at the list fare, and waits until the standby has that
// and even a new session in the west reads it, like a fare that has been on sale for a while.
func listFlight(ctx context.Context, s *stage, l *larkspur, id string) error {
	l.flights.update(id, listFare)
	time.Sleep(standbyLag)
	err := l.pricingCache.Set(client.WithSession(ctx, client.NewSession()), "fare:"+id, []byte(listFare), time.Hour)
	for found := false; err == nil && !found; {
		time.Sleep(100 * time.Millisecond)
		found, err = s.westShows(ctx, "fare:"+id)
	}
	return err
}
