package keycmd

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A Runner gets pages from its Call, or from the excerpt that follows a head. It keeps those that it
// writes to itself, so that a broken call changes nothing.

// Sizes say when a collection gets pages, and what those hold. They may differ from one call to the next.
type Sizes struct {
	// A collection of over Large bytes gets pages, and it loses them below a quarter of that.
	Large int
	// A page is split once it has more than Page bytes.
	Page int
	// A collection of up to Whole bytes is scanned in one step, and is built anew by a command on over Many of its entries.
	Whole, Many int
}

var (
	usualSizes = Sizes{Large: 8 << 10, Page: 512, Whole: MaxValueBytes, Many: 1024}
	// TinySizes give a few entries a tree of several levels, for tests.
	TinySizes = Sizes{Large: 12, Page: 12, Whole: 48, Many: 8}
)

const (
	// maxDecidedBytes bounds a call's values, pages and reply together, and pageFraming is what a page counts for besides its bytes.
	maxDecidedBytes, pageFraming = MaxValueBytes + MaxReplyBytes, 64
	// maxPageReads bounds those of one command, to about 10 ms.
	maxPageReads = 32 << 10

	workToReadPage, workToWritePage = 300, 500
	// workToPublishPage, and the work for each entry of a collection that gets pages, count towards no limit.
	workToPublishPage, workToPageEntry = 2000, 100
)

var (
	// ErrTorn is the reply to a command that lacks a page, or finds one that is not its head's.
	ErrTorn = errors.New("ERR part of this collection was destroyed by failures beyond the promise; delete it")

	errManyEntries     = errors.New("ERR the command would visit too much of a large collection; nothing was changed. Give it fewer entries at once")
	errLargeRange      = fmt.Errorf("ERR the command would read over %d bytes of a large collection; nothing was changed. Scan it, or ask for a shorter range", MaxValueBytes)
	errLargeCollection = fmt.Errorf("ERR the collection would be over the limit of %d bytes; nothing was changed", MaxCollectionBytes)
	errNoExcerpt       = errors.New("TRYAGAIN a large collection has changed while it was read")
)

// Page is one that a call has written. It has no Bytes if it is to be deleted.
type Page struct {
	Name keyspace.PageName
	// Revision is higher each time that the page is written.
	Revision uint64
	Bytes    []byte
}

// pager has the pages of one Run.
type pager struct {
	written []Page
	// places finds those, and bytes is their size.
	places map[keyspace.PageName]int
	bytes  int
	// lent has the excerpts that the call's heads came with. Page zero of each says that it has been taken.
	lent map[keyspace.PageName][]byte
	// reads counts those of the command at hand.
	reads int
}

// Pages returns those that the last Run has written. The list is good until the next, and their bytes for ever.
func (r *Runner) Pages() []Page { return r.pager.written }

// Torn reports whether the last Run has ended with ErrTorn.
func (r *Runner) Torn() bool { return errors.Is(r.broken, ErrTorn) }

func (p *pager) reset() {
	if len(p.written) > 0 {
		clear(p.written)
		if clear(p.places); len(p.written) > 64 { // clearing takes as long as the map has ever been
			p.places = nil
		}
	}
	p.written, p.bytes, p.lent = p.written[:0], 0, nil
}

func (r *Runner) sizes() Sizes { return cmp.Or(r.Sizes, usualSizes) }

// readPage returns nil if the call is broken.
func (r *Runner) readPage(name keyspace.PageName) (page []byte) {
	p := &r.pager
	if p.reads++; p.reads > maxPageReads {
		r.breakWith(errManyEntries)
	}
	if r.broken != nil {
		return nil
	}
	if i, written := p.places[name]; written {
		page = p.written[i].Bytes
	} else if r.call.Page != nil {
		page = r.call.Page(name)
	} else {
		page, r.broken = p.lentPage(name)
	}
	r.work += workToReadPage + len(page)/bytesPerWork
	return page
}

func (r *Runner) writePage(page Page) {
	p := &r.pager
	i, written := p.places[page.Name]
	if !written {
		if p.places == nil {
			p.places = map[keyspace.PageName]int{}
		}
		i, p.written = len(p.written), append(p.written, Page{})
		p.places[page.Name], p.bytes, r.preparing = i, p.bytes+pageFraming, r.preparing+workToPublishPage
	}
	p.bytes += len(page.Bytes) - len(p.written[i].Bytes)
	if p.written[i], r.work = page, r.work+workToWritePage; p.bytes > maxDecidedBytes {
		r.breakWith(errManyEntries)
	}
}

func (r *Runner) breakWith(err error) { r.broken = cmp.Or(r.broken, err) }
