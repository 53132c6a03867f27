package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func order(n int) []byte {
	rng := rand.New(rand.NewPCG(uint64(n), 1))
	return fmt.Appendf(nil, `{"orderNumber":%d,"passportNumber":"%s","deliveryAddress":{"postalCode":"%05d","countryCode":"DE"},`+
		`"paymentStatus":"authorised","amountInCents":%d,"giftWrapped":false}`, n, passport(n), rng.IntN(1e5), rng.IntN(1e5))
}

func passport(n int) string { return fmt.Sprintf("%016x", rand.NewPCG(uint64(n), 2).Uint64()) }

func reading(n int) []byte {
	return fmt.Appendf(nil, `<reading station="%d" unit="hectopascal"><pressure>%d</pressure><humidity relative="yes">%d</humidity>`+
		`<calibration laboratory="national" valid="true"/></reading>`, n, n*7%1100, n*13%100)
}

func feed(p *Packer, value func(int) []byte, count int) *Packer {
	for n := range count {
		p.Sample(uint64(n), value(n), 0, 1)
	}
	return p
}

func trained(value func(int) []byte) *Packer { return feed(New(Config{}), value, 300) }

func expand(p *Packer, packed []byte) ([]byte, error) { return p.Expand(new([]byte), packed) }

func TestValuesOfAllShapesComeBack(t *testing.T) {
	values := [][]byte{order(1000), reading(1), make([]byte, MinBytes), make([]byte, MaxBytes), bytes.Repeat(order(1), MaxBytes)[:MaxBytes]}
	for size := MinBytes; size < MaxBytes; size = size*3/2 + 1 {
		var orders []byte
		for n := 0; len(orders) < size; n++ {
			orders = append(orders, order(n)...)
		}
		values = append(values, orders, append([]byte(testutil.Noise("", size/2)), make([]byte, size/2)...))
	}
	for _, p := range []*Packer{New(Config{}), trained(order), trained(reading)} {
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				for _, value := range values {
					packed := p.Pack(value, 0)
					if packed == nil && len(value) < 1000 {
						continue
					}
					if got, err := expand(p, packed); err != nil || !bytes.Equal(got, value) || Size(packed) != len(value) {
						t.Errorf("%d bytes, packed to %d, came back as %d: %v", len(value), len(packed), len(got), err)
					}
				}
			})
		}
		callers.Wait()
	}
}

func TestWhatWouldNotGainIsLeftAlone(t *testing.T) {
	p, tried := trained(order), 0
	for n := range 1000 {
		noise := []byte(testutil.Noise(fmt.Sprint(n), MinBytes+n))
		if Promising(noise) {
			tried++
		}
		if p.Pack(noise, 0) != nil {
			t.Fatalf("packed %d bytes of noise", len(noise))
		}
	}
	if tried > 20 || Promising(make([]byte, MaxBytes+1)) || p.Pack(make([]byte, MaxBytes+1), 0) != nil {
		t.Errorf("%d of 1000 values of noise were promising, or one that is too large was", tried)
	}
}

func TestDictionariesFollowTheData(t *testing.T) {
	p := New(Config{})
	for i, value := range []func(int) []byte{order, reading} {
		packed := feed(p, value, 40_000).Pack(value(1e6), 0)
		if count := len(p.known.Load().inOrder); packed == nil || len(packed) > len(value(1e6))/2 || count > 2*(i+1) {
			t.Errorf("form %d: %d bytes became %d, with %d dictionaries", i, len(value(1e6)), len(packed), count)
		}
	}
}

func TestANodeTakesUpAnothersDictionary(t *testing.T) {
	first, second := trained(order), New(Config{})
	packed := first.Pack(order(1), 0)
	if _, err := expand(second, packed); !errors.Is(err, ErrDamaged) {
		t.Errorf("without the dictionary: %v", err)
	}
	testutil.NoError(t, second.Learn(first.Dictionary(DictionaryOf(packed))))
	for n := range defaultSamples {
		second.Sample(uint64(n), order(5000+n), 0, 600)
	}
	if got := second.Pack(order(1), 0); !bytes.Equal(got, packed) {
		t.Errorf("it packs with %x, and was given %x", DictionaryOf(got), DictionaryOf(packed))
	}
}

func TestADictionaryHasNothingParticularToAKey(t *testing.T) {
	p := New(Config{})
	for n := range 3000 { // one key has every other write
		key := n * (n % 2)
		p.Sample(uint64(key), order(key), 0, 1)
	}
	content := string(p.current(0).content)
	for n := range 3000 {
		if strings.Contains(content, passport(n)[4:12]) || !strings.Contains(content, "passportNumber") {
			t.Fatalf("the dictionary lacks a field's name, or has some of %s: %q", passport(n), content)
		}
	}
}

func TestADictionaryKeepsToItsAudience(t *testing.T) {
	p := New(Config{})
	for n := range 1000 {
		p.Sample(uint64(n), order(n), 2, 1)
	}
	own := p.Pack(order(1), 2)
	if own == nil || !p.Suits(own, 2) || p.Suits(own, 0) || p.Suits(own, 3) {
		t.Fatalf("its own audience's value became %x", own)
	}
	for _, other := range []Audience{0, 3} {
		for n := range 1000 {
			p.Sample(uint64(n), order(n), other, 600)
		}
		if DictionaryOf(p.Pack(order(1), other)) == DictionaryOf(own) {
			t.Errorf("audience %d took up the dictionary of 2", other)
		}
	}
}

func TestHotValuesStayExpandedWithinABound(t *testing.T) {
	p := trained(order)
	var room []byte
	for range 100 {
		if got, err := p.Expand(&room, p.Pack(order(1), 0)); err != nil || !bytes.Equal(got, order(1)) {
			t.Fatalf("got %q, %v", got, err)
		}
	}
	if times := len(room) / len(order(1)); times != 2 {
		t.Errorf("it was expanded %d times", times)
	}
	held := 0
	for n := range 200 {
		packed := p.Pack(append(order(n), make([]byte, MaxBytes/2)...), 0)
		testutil.Must(expand(p, packed))
		testutil.Must(expand(p, packed))
	}
	for i := range p.cache.slots {
		if e := p.cache.slots[i].held.Load(); e != nil {
			held += len(e.value)
		}
	}
	if held < cacheBytes/2 || held > cacheBytes+MaxBytes {
		t.Errorf("the cache holds %d bytes", held)
	}
}

func TestAClaimedSizeTakesNoMemory(t *testing.T) {
	p := trained(order)
	packed := p.Pack(order(1), 0)
	d, bomb := p.current(0), binary.AppendUvarint(nil, 1<<30)
	e := encoder{with: d, value: make([]byte, 8<<20)}
	e.code.Reuse = coroutines.Get().(*coroutine).code.Reuse
	inner := e.encode()
	_, n := binary.Uvarint(inner[idBytes:])
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, bad := range [][]byte{
		nil, packed[:idBytes], packed[:len(packed)-1], append(make([]byte, idBytes), bomb...), append(packed[:idBytes:idBytes], bomb...),
		inner, append(append(inner[:idBytes:idBytes], 100), inner[idBytes+n:]...),
	} {
		if _, err := expand(p, bad); !errors.Is(err, ErrDamaged) {
			t.Errorf("%x: got %v", bad[:min(len(bad), 20)], err)
		}
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > MaxBytes {
		t.Errorf("they took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
}

// Journals hold packed values, so every later version must expand these.
func TestStoredForms(t *testing.T) {
	p := New(Config{})
	testutil.NoError(t, p.Learn(testutil.Must(os.ReadFile("testdata/dictionary"))))
	for name, times := range map[string]int{"with-dictionary": 1, "without": 3} {
		if got, err := expand(p, testutil.Must(os.ReadFile("testdata/"+name))); err != nil || !bytes.Equal(got, bytes.Repeat(order(1000), times)) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func FuzzDamage(f *testing.F) {
	sound := trained(order)
	content := sound.current(0).content
	f.Add(content, sound.Pack(order(1), 0)[idBytes:])
	f.Add(content[:len(content)/2], sound.Pack(order(2), 0)[idBytes:])
	f.Add([]byte{}, New(Config{}).Pack(make([]byte, 999), 0)[idBytes:])
	f.Fuzz(func(t *testing.T, content, body []byte) {
		p, d := New(Config{}), noDictionary
		if p.Learn(content) == nil {
			d = p.known.Load().inOrder[0]
		}
		packed := append(new(encoder).begin(d.id), body...)
		if value, err := expand(p, packed); err == nil && (len(value) != Size(packed) || len(value) > MaxBytes) {
			t.Errorf("got %d bytes for %d", len(value), Size(packed))
		}
		// A node may come to pack with any dictionary that it has taken.
		p.Sample(0, body, 0, 1)
		p.trainers[0].Load().current.Store(d)
		value := append(order(1), body...)
		if packed := p.Pack(value, 0); packed != nil && !bytes.Equal(testutil.Must(expand(p, packed)), value) {
			t.Error("a value came back changed")
		}
	})
}

func BenchmarkExpand(b *testing.B) {
	orders := func(n int) (value []byte) {
		for i := range 7 {
			value = append(value, order(7*n+i)...)
		}
		return value
	}
	p := trained(orders)
	for _, count := range []int{1, 10_000} {
		var packed [][]byte
		for n := range count {
			packed = append(packed, p.Pack(orders(n), 0))
		}
		b.Run(fmt.Sprint("values=", count), func(b *testing.B) {
			for i, room := 0, []byte{}; b.Loop(); i, room = i+1, room[:0] {
				testutil.Must(p.Expand(&room, packed[i%count]))
			}
		})
	}
}
