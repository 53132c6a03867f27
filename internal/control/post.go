package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

// RefusedError is an answer that asking again will not change.
type RefusedError string

func (e RefusedError) Error() string { return string(e) }

// Post sends JSON and decodes the answer. An answer from 400 to 499 is a
// RefusedError.
func Post(ctx context.Context, client *http.Client, url string, body, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encode(body)))
	if err != nil {
		return RefusedError(err.Error())
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	switch {
	case err != nil:
		return err
	case response.StatusCode >= http.StatusInternalServerError:
		return errors.New(string(bytes.TrimSpace(data)))
	case response.StatusCode != http.StatusOK:
		return RefusedError(bytes.TrimSpace(data))
	}
	return json.Unmarshal(data, into)
}

// serveJSON is the other end of Post.
func serveJSON[T any](w http.ResponseWriter, r *http.Request, handle func(*T) (any, error)) {
	var body T
	if r.Header.Get("Content-Type") != "application/json" {
		// A web page cannot send this type to another origin unasked.
		http.Error(w, "the request must be application/json", http.StatusUnsupportedMediaType)
		return
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessageBytes)).Decode(&body); err != nil {
		http.Error(w, "unreadable request: "+err.Error(), http.StatusBadRequest)
		return
	}
	reply, err := handle(&body)
	if _, refused := errors.AsType[RefusedError](err); refused {
		http.Error(w, err.Error(), http.StatusConflict)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		_, _ = w.Write(encode(reply)) // the caller asks again
	}
}
