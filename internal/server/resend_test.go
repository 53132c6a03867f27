package server

import (
	"errors"
	"testing"
)

func TestADeleteThatIsRefusedInPartSaysSo(t *testing.T) {
	refusal := errors.New("ERR too many keys; nothing was written")
	step := deletesOf([][]byte{[]byte("a"), []byte("b")})
	step[0].Err = refusal
	const want = "TIMEOUT some of the keys may have been deleted, but one was refused: ERR too many keys"
	if got := refusalOf(step, refusal); got.Error() != want {
		t.Errorf("with one key deleted, the reply is %q", got)
	}
	step[1].Err = refusal
	if got := refusalOf(step, refusal); !errors.Is(got, refusal) {
		t.Errorf("with none deleted, the reply is %q", got)
	}
}
