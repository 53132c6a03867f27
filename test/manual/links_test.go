package manual

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// outline is what a page links to, and what can be linked to in it.
type outline struct {
	links   []string
	anchors map[string]bool
}

var notInAnchors = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)

// addAnchor names a heading as GitHub does.
func (o *outline) addAnchor(heading string) {
	base := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for n := 1; o.anchors[anchor]; n++ {
		anchor = fmt.Sprint(base, "-", n)
	}
	o.anchors[anchor] = true
}

func outlineOf(t *testing.T, page string) outline {
	source, o := testutil.Must(fs.ReadFile(root, page)), outline{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	testutil.NoError(t, ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			o.links = append(o.links, string(node.Destination))
		case *ast.Image:
			o.links = append(o.links, string(node.Destination))
		case *ast.Heading:
			o.addAnchor(string(node.Lines().Value(source)))
		}
		return ast.WalkContinue, nil
	}))
	return o
}

func TestLinksLeadSomewhere(t *testing.T) {
	outlines := map[string]outline{}
	for _, page := range pagesIn(t, ".") {
		outlines[page] = outlineOf(t, page)
	}
	for page, o := range outlines {
		for _, link := range o.links {
			to := testutil.Must(url.Parse(link))
			if to.IsAbs() {
				continue
			}
			target := page
			if to.Path != "" {
				target = path.Join(path.Dir(page), to.Path)
			}
			if _, err := fs.Stat(root, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link)
			} else if to.Fragment != "" && !outlines[target].anchors[to.Fragment] {
				t.Errorf("%s links to %s, which has no such heading", page, link)
			}
		}
	}
}
