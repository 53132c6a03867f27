package wphttp

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"github.com/waypoint-cache/waypoint/client"
)

var (
	tokenField = regexp.MustCompile(`(?im)^` + client.Header + `:[ \t]*(.*?)[ \t\r]*$`)
	headerEnd  = regexp.MustCompile(`\n\r?\n`)
)

// handshake is a response's header that a handler writes by hand, as WebSocket libraries and proxies do.
type handshake struct {
	fields  http.Header // ours
	browser *browser    // nil unless the caller gets cookies
	written []byte
}

// take returns what is to be sent in place of all that has been written, or nil until the header is whole.
func (h *handshake) take(p []byte) ([]byte, error) {
	h.written = append(h.written, p...)
	if len(h.written) > 0 && !bytes.HasPrefix(h.written, []byte("HTTP/1.")) {
		return h.written, nil
	}
	end := headerEnd.FindIndex(h.written)
	if end == nil {
		return nil, nil
	}
	var tokens []string
	for _, field := range tokenField.FindAllSubmatch(h.written[:end[1]], -1) {
		tokens = append(tokens, string(field[1]))
	}
	own, added := h.fields[headerKey], h.fields
	if slices.Contains(tokens, own[0]) { // the handler has copied the ResponseWriter's header
		added = http.Header{}
	}
	if relayed := without(tokens, own); len(relayed) > 0 && h.browser != nil {
		callee := client.NewSession()
		if err := callee.MergeHeader(relayed); err != nil {
			return nil, fmt.Errorf("in the relayed response: %w", err)
		}
		brief, lasting := cookieTexts(callee.Export(), true)
		h.browser.give(added, brief, lasting)
	}
	status := bytes.IndexByte(h.written, '\n') + 1
	whole := bytes.NewBuffer(slices.Clone(h.written[:status]))
	_ = added.Write(whole) // a Buffer takes everything
	return append(whole.Bytes(), h.written[status:]...), nil
}
