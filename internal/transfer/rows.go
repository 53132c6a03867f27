package transfer

import (
	"errors"
	"iter"
)

var errNoMoreWanted = errors.New("no more rows are wanted")

// Rows yields what a source gives its sink, and then its error if it has one.
func Rows(source func(Sink) error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		err := source(func(page []Row) error {
			for _, row := range page {
				if !yield(row, nil) {
					return errNoMoreWanted
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errNoMoreWanted) {
			yield(Row{}, err)
		}
	}
}
