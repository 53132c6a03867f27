package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

const listFare, saleFare = "480", "399"

// larkspur is the Go services. They share a process to keep the example short,
// but a booking's past reaches each only as a token in a cookie, header, message or record.
//
//	            browser
//	               | cookie
//	us-east:  storefront --HTTP--> pricing            receipts
//	               | \----HTTP--> seats (Python)         ^
//	               | queue                               | booking record
//	us-west:  billing ----HTTP--> payment (Node.js)      |
//	               |-------------------------------------+
//	eu-west:       +-------HTTP--> miles (Java)
type larkspur struct {
	storefrontCache, checkoutCache, pricingCache, billingCache, receiptsCache *client.Client
	storefrontURL, pricingURL, seatsURL, paymentURL, milesURL, receiptsURL    string

	// carry is whether billing continues the session of each message.
	carry bool
	// publish sends a message to billing, at least once.
	publish func(message)
	flights flights
	// records stands for the bookings table: booking ID -> record.
	records sync.Map
	// billed tells the customer that the receipt is ready.
	billed chan error
}

type message struct {
	Headers client.MapCarrier
	Sent    time.Time
	Booking string
}

type record struct{ Token string }

// services calls other services, with the token of the request's session.
var services = &http.Client{Transport: wphttp.Transport{}}

// storefront is where a booking, and so its session, begins. The browser's cookie
// carries it from the quote to the checkout, which uses another cache server.
func (l *larkspur) storefront() http.Handler {
	const quote, book = "POST /quote/{id}", "POST /book/{id}"
	pages := http.NewServeMux()
	pages.Handle(quote, route(quote, l.quote))
	pages.Handle(book, route(book, l.checkOut))
	return wphttp.Handler(pages, quote, book)
}

func (l *larkspur) quote(ctx context.Context, id string) ([]byte, error) {
	if _, err := call(ctx, services, http.MethodPost, l.pricingURL+"/discount/"+id); err != nil {
		return nil, err
	}
	// The token came back with the response, so this misses, refuses the standby's
	// old fare, and loads the new one from the primary.
	fare, err := l.storefrontCache.GetOrLoadRow(ctx, "flight:"+id, client.RowOptions{TTL: time.Hour, StandbyLag: reportLag}, l.flights.loader(id))
	if err != nil {
		return nil, err
	}
	return fare, l.storefrontCache.Set(ctx, "fare:"+id, fare, time.Hour)
}

func (l *larkspur) checkOut(ctx context.Context, id string) ([]byte, error) {
	fare, found, err := l.checkoutCache.Get(ctx, "fare:"+id)
	if err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("booking %q has no quote", id)
	}
	if l.seatsURL != "" {
		held, err := call(ctx, services, http.MethodPost, l.seatsURL+"/hold/"+id)
		if err != nil {
			return nil, err
		}
		if held != string(fare) {
			return nil, fmt.Errorf("the seat is held at $%s, but the quote is $%s", held, fare)
		}
	}
	m := message{Headers: client.MapCarrier{}, Sent: time.Now(), Booking: id}
	if err := client.Inject(ctx, m.Headers); err != nil {
		return nil, err
	}
	l.publish(m)
	return fare, nil
}

// pricing cuts a fare in the database. It is no entry point: a request needs a token.
func (l *larkspur) pricing() http.Handler {
	return wphttp.Handler(route("POST /discount/{id}", func(ctx context.Context, id string) ([]byte, error) {
		revision := l.flights.update(id, saleFare)
		return nil, l.pricingCache.DelRow(ctx, "flight:"+id, revision)
	}))
}

// billing is the queue's worker. It has a message's fare charged, and saves the booking.
func (l *larkspur) billing(ctx context.Context, m message) error {
	ctx, err := client.Extract(ctx, m.Headers)
	if err != nil {
		return err
	}
	if !l.carry {
		ctx = client.WithSession(ctx, client.NewSession()) // the bug that the example shows
	}
	if err := l.setStatus(ctx, m, 0, "charging"); err != nil {
		return err
	}
	session, err := client.SessionFrom(ctx)
	if err != nil {
		return err
	}
	// The database says whether an earlier delivery has charged the customer.
	if row, charged := l.records.Load(m.Booking); charged {
		err = session.Merge(row.(record).Token)
	} else if err = l.charge(ctx, m.Booking); err == nil {
		err = l.setStatus(ctx, m, 1, "paid")
	}
	if err != nil {
		return err
	}
	l.records.Store(m.Booking, record{Token: session.Export()})
	return nil
}

// charge has the fare paid, and miles awarded for it in another region.
func (l *larkspur) charge(ctx context.Context, id string) error {
	_, err := call(ctx, services, http.MethodPost, l.paymentURL+"/charge/"+id)
	if err == nil && l.milesURL != "" {
		_, err = call(ctx, services, http.MethodPost, l.milesURL+"/award/"+id)
	}
	return err
}

// setStatus writes with the message's ID, so a redelivery cannot turn "paid" back into "charging".
func (l *larkspur) setStatus(ctx context.Context, m message, step int, status string) error {
	ctx, err := client.WithMessageID(ctx, m.Headers, m.Sent, step)
	if err != nil {
		return err
	}
	return l.billingCache.Set(ctx, "status:"+m.Booking, []byte(status), time.Hour)
}

// receipts answers at any later time, from the token in the booking's record.
func (l *larkspur) receipts() http.Handler {
	const receipt = "GET /receipt/{id}"
	return wphttp.Handler(route(receipt, func(ctx context.Context, id string) ([]byte, error) {
		row, ok := l.records.Load(id)
		if !ok {
			return nil, fmt.Errorf("there is no booking %q", id)
		}
		session, err := client.Import(row.(record).Token)
		if err != nil {
			return nil, err
		}
		values, err := l.receiptsCache.MGet(client.WithSession(ctx, session), "status:"+id, "charge:"+id, "miles:"+id)
		if err != nil {
			return nil, err
		}
		if string(values[0]) != "paid" {
			return nil, fmt.Errorf("booking %q is not paid", id)
		}
		if l.milesURL != "" && string(values[2]) != string(values[1]) {
			return nil, fmt.Errorf("booking %q has %q miles for a charge of $%s", id, values[2], values[1])
		}
		return values[1], nil
	}), receipt)
}

// route serves one pattern, whose {id} is a booking, with a text answer.
func route(pattern string, answer func(ctx context.Context, id string) ([]byte, error)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		body, err := answer(r.Context(), r.PathValue("id"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "text/plain")
		_, _ = w.Write(body)
	})
	return mux
}

// call makes a request and returns the text of the answer.
func call(ctx context.Context, caller *http.Client, method, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return "", err
	}
	response, err := caller.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, body)
	}
	return string(body), err
}
