//go:build node

package conformance

import (
	"fmt"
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
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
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
	// fetchSite is their Sec-Fetch-Site, which only a trusted origin gets.
	fetchSite string
	// shown is the past of all the responses that have arrived.
	shown *stamp.Vector
}

func (s *stage) browser() browser {
	site, err := url.Parse(s.driver + "/enter")
	must(s.T, err)
	jar, err := cookiejar.New(nil)
	must(s.T, err)
	return browser{s, site, jar, map[string]int{}, "*/*", "", new(stamp.Vector)}
}

// answer is a response that has been read.
type answer struct {
	status  int
	body    string
	cookies []*http.Cookie
	past    stamp.Vector // of its token; none if that is bad
}

// ask sends a request with the browser's cookies, and leaves those as they are.
func (b browser) ask(method string, cache []string, steps ...step) answer {
	b.Helper()
	request, err := http.NewRequestWithContext(b.Context(), method, b.site.String(), strings.NewReader(encode(cache, steps...)))
	must(b.T, err)
	request.Header.Set("Accept", b.accepts)
	if b.fetchSite != "" {
		request.Header.Set("Sec-Fetch-Site", b.fetchSite)
	}
	for _, cookie := range b.jar.Cookies(b.site) {
		request.AddCookie(cookie)
	}
	response, err := http.DefaultClient.Do(request)
	must(b.T, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(b.T, err)
	// By default, nginx takes 4 KB of headers from a service.
	var header strings.Builder
	must(b.T, response.Header.Write(&header))
	if header.Len() > 3<<10 {
		b.Errorf("a response has %d bytes of headers", header.Len())
	}
	t, _ := token.Parse([]byte(response.Header.Get(client.Header)))
	return answer{response.StatusCode, string(text), response.Cookies(), t.Past()}
}

// send requires these results. The browser gets the response's cookies when arrive is called.
func (b browser) send(method, results string, cache []string, steps ...step) (arrive func()) {
	b.Helper()
	got := b.ask(method, cache, steps...)
	if got.body != results {
		b.Fatalf("got %d %.300q, want %.300q", got.status, got.body, results)
	}
	return b.receive(got)
}

// receive checks a response's cookies, and gives them to the browser when arrive is called.
func (b browser) receive(got answer) (arrive func()) {
	b.Helper()
	for _, cookie := range got.cookies {
		if cookie.MaxAge >= 0 && (!cookie.HttpOnly || cookie.SameSite != http.SameSiteLaxMode || cookie.MaxAge == 0 || cookie.MaxAge > 60) {
			b.Errorf("got the cookie %s", cookie)
		}
		if cookie.MaxAge > 0 {
			b.lives[cookie.Name], cookie.MaxAge = cookie.MaxAge, 0
		}
	}
	return func() {
		b.jar.SetCookies(b.site, got.cookies)
		b.shown.Merge(&got.past)
	}
}

// requirePast requires that the next request's session covers all that the browser was
// shown. A read cannot prove that, since its region may have the writes anyway.
func (b browser) requirePast() {
	b.Helper()
	if got := b.ask(http.MethodGet, b.west, b.get("never")); !got.past.Covers(b.shown) {
		b.Errorf("the browser was shown %v, and goes on from %v (%q)", *b.shown, got.past, got.body)
	}
}

// idle drops the cookies that would end within so many seconds.
func (b browser) idle(seconds int) {
	for name, life := range b.lives {
		if life <= seconds {
			b.jar.SetCookies(b.site, []*http.Cookie{{Name: name, Path: "/", MaxAge: -1}})
		}
	}
}

// forge gives the browser a cookie that carries this text in place of a token.
func (b browser) forge(text string) {
	b.jar.SetCookies(b.site, []*http.Cookie{{Name: "wp." + text, Value: "1", Path: "/"}})
}

// overlap sends so many requests before any is answered. The earliest answer arrives last.
func overlap(requests int, send func(i int) (arrive func())) {
	var answers []func()
	for i := range requests {
		answers = append(answers, send(i))
	}
	for _, arrive := range slices.Backward(answers) {
		arrive()
	}
}

func browserReadsItsWrites(s *stage) {
	b := s.browser()
	for i, method := range []string{http.MethodPost, http.MethodPost, http.MethodGet, http.MethodPost, http.MethodPost} {
		b.send(method, "ok", s.east, s.set("k", strconv.Itoa(i)))()
		b.send(http.MethodGet, strconv.Itoa(i), s.west, s.get("k"))()
	}
	if cookies := b.jar.Cookies(b.site); len(cookies) != 1 {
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

// Only a cookie that is SameSite=None and Secure comes with a POST from another site.
func browserComesFromTheBank(s *stage) {
	b := s.browser()
	b.fetchSite = "same-origin"
	got := b.ask(http.MethodPost, s.east, s.set("k", "v")).cookies
	if len(got) != 2 || got[0].Name != got[1].Name || got[0].Secure || !got[1].Secure || got[1].SameSite != http.SameSiteNoneMode {
		s.Fatalf("got the cookies %v", got)
	}
	b.forge(strings.TrimPrefix(got[0].Name, "wp."))
	b.fetchSite = "cross-site"
	back := b.ask(http.MethodPost, s.west, s.get("k"), s.set("paid", "v"))
	removed := slices.ContainsFunc(back.cookies, func(c *http.Cookie) bool { return c.MaxAge < 0 && c.SameSite == http.SameSiteNoneMode })
	if back.body != "v ok" || !removed {
		s.Errorf("got %q and the cookies %v", back.body, back.cookies)
	}
}

func overlappingRequests(s *stage) {
	b := s.browser()
	slow := b.send(http.MethodGet, "nil", s.east, s.get("k"))
	b.send(http.MethodPost, "ok", s.east, s.set("k", "v"))()
	slow()
	b.requirePast()
	b.send(http.MethodGet, "v", s.west, s.get("k"))()
}

// A slow GET ends after one that was shown a later fare, or that wrote it.
func overlappingScripts(s *stage) {
	set, _ := s.another("us-east-2")
	b := s.browser()
	slow := b.send(http.MethodGet, "nil", s.east, s.get("never"))
	set("fare", "399")
	var shown answer
	testutil.Eventually(s.T, "a new session sees the fare", func() bool {
		shown = b.ask(http.MethodGet, s.east, s.get("fare"))
		return shown.body == "399"
	})
	b.receive(shown)()
	slow()
	b.requirePast()
	b.send(http.MethodGet, "399", s.west, s.get("fare"))()

	slow = b.send(http.MethodGet, "ok", s.east, s.set("other", "v"))
	b.send(http.MethodGet, "ok", s.east, s.set("fare", "420"))()
	slow()
	b.requirePast()
	b.send(http.MethodGet, "420", s.west, s.get("fare"))()
}

// Each request writes in parallel branches and in a callee, and still takes one cookie.
func busyPage(s *stage) {
	const requests, branches = 100, 3
	b := s.browser()
	var keys, values []string
	overlap(requests, func(i int) func() {
		spread := step{Op: "spread"}
		for branch := range branches {
			key := fmt.Sprint(i, ":", branch)
			keys, values, spread.Keys = append(keys, key), append(values, s.key(key)), append(spread.Keys, s.key(key))
		}
		call := step{Op: "call", URL: s.driver + "/run", Value: encode(s.east, s.set("callee", "v"))}
		return b.send([]string{http.MethodGet, http.MethodPost}[i%2], "ok ok ok", s.east, call, spread, s.set("last", "v"))
	})
	b.requirePast()
	// By default, nginx takes 8 KB in a header of a request.
	if header := fmt.Sprint(b.jar.Cookies(b.site)); len(header) > 8000 {
		s.Errorf("%d requests leave %d cookies of %d bytes", requests, len(b.jar.Cookies(b.site)), len(header))
	}
	b.send(http.MethodGet, "", s.west, []step{}...) // uses no cache, which would merge the tokens
	for range requests / 10 {
		b.send(http.MethodGet, strings.Join(values, ","), s.west, s.mget(keys...))()
		b.requirePast()
	}
	if cookies := b.jar.Cookies(b.site); len(cookies) != 1 {
		s.Errorf("later responses leave %d cookies", len(cookies))
	}
}

// Browsers keep 150 of a site's cookies once it has over 180.
func fullBrowser(s *stage) {
	b := s.browser()
	overlap(150, func(i int) func() { return b.send(http.MethodGet, "ok", s.east, s.set("k", strconv.Itoa(i))) })
	got := b.ask(http.MethodGet, s.west, s.get("k"))
	if got.status != http.StatusBadRequest || !strings.Contains(got.body, "may have dropped") || len(got.cookies) > 0 {
		s.Errorf("got %d %q and the cookies %v", got.status, got.body, got.cookies)
	}
	b.idle(60)
	for i := range 150 {
		b.jar.SetCookies(b.site, []*http.Cookie{{Name: "wp.site-" + strconv.Itoa(i), Value: "1", Path: "/"}})
	}
	b.send(http.MethodGet, "ok", s.east, s.set("k", "v"))()
	b.send(http.MethodGet, "v", s.west, s.get("k"))()
	if cookies := b.jar.Cookies(b.site); len(cookies) != 151 {
		s.Errorf("of the site's 150 cookies and the token's, %d are left", len(cookies))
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
		if len(given) == 0 || !slices.ContainsFunc(kept, func(c *http.Cookie) bool { return c.String() == given[0].String() }) {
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
	for _, value := range []string{"garbage", "", "<b>", "w-1-0", "w-99999999999999999-1", s.token[1:], foreign.String(), strings.Repeat(future.String()+".", 80) + "new"} {
		b := s.browser()
		b.forge(value)
		b.forge(s.token)
		cache := s.west
		if value == foreign.String() {
			cache = []string{"several", s.west[0]}
		}
		b.send(http.MethodGet, "v", cache, s.get("k"))
	}
	for _, refused := range []token.Token{future, foreign} {
		b := s.browser()
		b.forge(refused.String())
		b.send(http.MethodGet, "!BADTOKEN", s.east, s.get("never"))()
		b.send(http.MethodGet, "nil", s.east, s.get("never"))
	}
	// A client's own part has no checksum, and a write waits for its time.
	b := s.browser()
	b.forge(token.Unanswered{Until: future.Now, Count: 1}.Text(0))
	b.send(http.MethodPost, "!BADTOKEN", s.east, s.set("k", "refused"))()
	b.send(http.MethodPost, "ok", s.east, s.set("other", "v"))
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
