//go:build node

package conformance

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// browser calls a driver's entry point with cookies, and no token.
type browser struct {
	*stage
	site *url.URL
	jar  http.CookieJar
	// lives has the seconds that each cookie was given. The jar is not told, since no story
	// may depend on the machine's speed.
	lives map[string]int
	// accepts is the Accept header of its requests.
	accepts string
}

func (s *stage) browser() browser {
	site, err := url.Parse(s.driver + "/enter")
	must(s.T, err)
	jar, err := cookiejar.New(nil)
	must(s.T, err)
	return browser{s, site, jar, map[string]int{}, "*/*"}
}

// send requires these results. The browser gets the response's cookies when arrive is called.
func (b browser) send(method, results string, cache []string, steps ...step) (arrive func()) {
	b.Helper()
	request, err := http.NewRequestWithContext(b.Context(), method, b.site.String(), strings.NewReader(encode(cache, steps...)))
	must(b.T, err)
	request.Header.Set("Accept", b.accepts)
	for _, cookie := range b.jar.Cookies(b.site) {
		request.AddCookie(cookie)
	}
	response, err := http.DefaultClient.Do(request)
	must(b.T, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != results {
		b.Fatalf("got %s %.300q (%v), want %q", response.Status, body, err, results)
	}
	cookies := response.Cookies()
	for _, cookie := range cookies {
		if !cookie.HttpOnly || cookie.SameSite != http.SameSiteLaxMode || cookie.MaxAge == 0 || cookie.MaxAge > 60 {
			b.Errorf("got the cookie %s", cookie)
		}
		if cookie.MaxAge > 0 {
			b.lives[cookie.Name], cookie.MaxAge = cookie.MaxAge, 0
		}
	}
	return func() { b.jar.SetCookies(b.site, cookies) }
}

// idle drops the cookies that would end within so many seconds.
func (b browser) idle(seconds int) {
	for name, life := range b.lives {
		if life <= seconds {
			b.jar.SetCookies(b.site, []*http.Cookie{{Name: name, Path: "/", MaxAge: -1}})
		}
	}
}

func (b browser) forge(name, value string) {
	b.jar.SetCookies(b.site, []*http.Cookie{{Name: name, Value: value, Path: "/"}})
}

func browserReadsItsWrites(s *stage) {
	b := s.browser()
	for i, method := range []string{http.MethodPost, http.MethodPost, http.MethodGet, http.MethodPost, http.MethodPost} {
		b.send(method, "ok", s.east, s.set("k", strconv.Itoa(i)))()
		b.send(http.MethodGet, strconv.Itoa(i), s.west, s.get("k"))()
	}
	if cookies := b.jar.Cookies(b.site); len(cookies) != 2 {
		s.Errorf("the browser has %v", cookies)
	}
	b.site.Path = "/run"
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, b.site.String(), nil)
	must(s.T, err)
	response, err := (&http.Client{Jar: b.jar}).Do(request)
	must(s.T, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		s.Errorf("cookies got %s outside an entry point", response.Status)
	}
}

func overlappingRequests(s *stage) {
	b := s.browser()
	slow := b.send(http.MethodGet, "nil", s.east, s.get("k"))
	b.send(http.MethodPost, "ok", s.east, s.set("k", "v"))()
	slow()
	b.send(http.MethodGet, "v", s.west, s.get("k"))()

	// All are sent before any is answered, and the earliest answer arrives last.
	var burst []func()
	var keys, values []string
	for i := range 60 {
		keys, values = append(keys, "k"+strconv.Itoa(i)), append(values, "v")
		burst = append(burst, b.send(http.MethodPost, "ok", s.east, s.set(keys[i], "v")))
	}
	for _, arrive := range slices.Backward(burst) {
		arrive()
	}
	if cookies := b.jar.Cookies(b.site); len(cookies) != len(burst)+1 {
		s.Errorf("the browser has %d cookies after %d writes", len(cookies), len(burst))
	}
	b.send(http.MethodPost, strings.Join(values, ","), s.west, s.mget(keys...))()
	if cookies := b.jar.Cookies(b.site); len(cookies) != 2 {
		s.Errorf("the next response leaves %d cookies", len(cookies))
	}
}

// The west may have the write by the time that it is read, so the story also looks at the cookies.
func idleBrowser(s *stage) {
	for method, accepts := range map[string]string{http.MethodPost: "*/*", http.MethodGet: "text/html,*/*;q=0.8"} {
		b := s.browser()
		slowRead := b.send(http.MethodGet, "nil", s.east, s.get("never"))
		slowWrite := b.send(http.MethodPost, "ok", s.east, s.set("other", "v"))
		writer := b
		writer.accepts = accepts
		writer.send(method, "ok", s.east, s.set("k", method))()
		given := b.jar.Cookies(b.site)
		slowWrite()
		slowRead()
		b.idle(59)
		kept := b.jar.Cookies(b.site)
		if len(given) == 0 || !slices.ContainsFunc(kept, func(c *http.Cookie) bool { return c.Value == given[0].Value }) {
			s.Errorf("a %s gave the browser %v, and it has kept %v", method, given, kept)
		}
		b.send(http.MethodGet, method+",v", s.west, s.mget("k", "other"))
	}
}

func forgedCookies(s *stage) {
	s.want("ok", s.east, s.set("k", "v"))
	own, err := token.Parse([]byte(s.token))
	must(s.T, err)
	foreign, future := own, own
	foreign.Cluster++
	future.Now += stamp.Span(time.Hour)
	for _, value := range []string{"garbage", "", "<b>", s.token[1:], foreign.String(), strings.Repeat(future.String()+".", 80) + "new"} {
		b := s.browser()
		b.forge(client.Header, value)
		b.forge(client.Header+"-0123456789ab", s.token)
		b.send(http.MethodGet, "v", s.west, s.get("k"))
	}
	b := s.browser()
	b.forge(client.Header, future.String())
	b.send(http.MethodGet, "!BADTOKEN", s.east, s.get("never"))()
	b.send(http.MethodGet, "nil", s.east, s.get("never"))
}

func browserAfterLost(s *stage) {
	lost := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] == "WP.GET" {
			return []byte("-LOST as the story has it\r\n")
		}
		return pass()
	})
	for _, inCallee := range []bool{false, true} {
		b := s.browser()
		b.send(http.MethodPost, "ok", s.east, s.set("k", "v"))()
		b.send(http.MethodGet, "v", s.east, s.get("k"))()
		if inCallee {
			b.send(http.MethodGet, "!LOST", s.east, step{Op: "call", URL: s.driver + "/run", Value: encode(lost, s.get("k"))})()
		} else {
			b.send(http.MethodGet, "ok !LOST", lost, s.set("other", "v"), s.get("k"))()
		}
		if cookies := b.jar.Cookies(b.site); len(cookies) > 0 {
			s.Errorf("the browser still has %v", cookies)
		}
	}
}
