package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestAConnectionEndsWithItsPassword(t *testing.T) {
	for _, user := range []*access.User{access.Default, {Name: "ann", ID: "1"}} {
		synctest.Test(t, func(t *testing.T) {
			var users atomic.Pointer[access.Users]
			accept := func(older, newer string) {
				users.Store(&access.Users{user.Name: {User: user, Passwords: access.Passwords{}.With(older).With(newer)}})
			}
			accept("a", "b")
			s, near := piped(t, func() access.Users { return *users.Load() })
			go s.followUsers()
			c := resptest.Wrap(t, near)
			c.Expect("AUTH "+user.Name+" a", "+OK")
			c.Expect("AUTH "+user.Name+" b", "+OK")
			c.Expect("AUTH "+user.Name+" wrong", "-WRONGPASS")
			accept("b", "c")
			time.Sleep(2 * watchEvery)
			c.Expect("AUTH "+user.Name+" wrong", "-WRONGPASS") // it is still open
			accept("c", "d")
			time.Sleep(2 * watchEvery)
			if _, err := near.Write([]byte("PING\r\n")); err == nil {
				t.Errorf("%s is still connected", user.Name)
			}
		})
	}
}
