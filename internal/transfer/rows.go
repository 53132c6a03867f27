package transfer

import (
	"errors"
	"iter"
)

var errNoMoreWanted = errors.New("no more rows are wanted")

// Rows yields what a source gives its sink, and then its error if it has one.
func Rows(source func(Sink) error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		wanted := true // a source that reads side by side may have other pages on their way
		err := source(func(page []Row) error {
			for i := 0; wanted && i < len(page); i++ {
				wanted = yield(page[i], nil)
			}
			if !wanted {
				return errNoMoreWanted
			}
			return nil
		})
		if err != nil && wanted {
			yield(Row{}, err)
		}
	}
}
