package wphttp

import (
	"net/http"
	"reflect"
	"strings"
)

// echoPackages begins the path of each version of Echo, and of its middleware.
var echoPackages = "github.com/labstack/echo"

// isInsideEcho reports whether the middleware was installed by echo.WrapMiddleware. Echo's error handler then runs
// once that has returned, and may use the cache before and after it answers, through a writer that is not ours.
func isInsideEcho(w http.ResponseWriter) bool {
	for w != nil {
		kind := reflect.TypeOf(w)
		if kind.Kind() == reflect.Pointer {
			kind = kind.Elem()
		}
		wrapper, wraps := w.(interface{ Unwrap() http.ResponseWriter })
		if found := strings.HasPrefix(kind.PkgPath(), echoPackages); found || !wraps {
			return found
		}
		w = wrapper.Unwrap()
	}
	return false
}
