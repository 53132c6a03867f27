package manual

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

const rootDir = "../.."

var root = os.DirFS(rootDir)

// pagesIn returns the Markdown files under a folder of the repository.
func pagesIn(t *testing.T, dir string) (pages []string) {
	testutil.NoError(t, fs.WalkDir(root, dir, func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if d.IsDir() && name != "." && (d.Name() == "node_modules" || d.Name()[0] == '.') {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, ".md") {
			pages = append(pages, name)
		}
		return nil
	}))
	return pages
}
