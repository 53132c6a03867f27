// Package fares makes up the JSON that a travel site would cache: offers with their
// flights, prices, rules and travellers.
//
// It is meant to compress no better than real documents do. IDs are random, numbers and
// times vary, fields come and go, and no two parts of a document are copies.
package fares

import (
	"math/rand/v2"
	"strconv"
	"time"
)

// AppendFields appends the fields of an object, each after a comma, until dst has
// about size bytes. The same seed gives the same fields.
func AppendFields(dst []byte, size int, seed uint64) []byte {
	d := document{b: dst}
	d.rng.Seed(seed, 0)
	d.day = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).AddDate(0, 0, d.n(330))
	d.at, d.currency = d.pick(airports), d.pick(currencies)
	d.key("offerId").uuid()
	d.key("source").text(d.pick(sources))
	d.key("updatedAt").time(d.day.Add(-time.Duration(d.n(90*86400_000))*time.Millisecond), "2006-01-02T15:04:05.000Z")
	if size-len(d.b) > 100 {
		d.key("price").price()
	}
	// Each list takes its share of what is left, to the nearest item.
	for _, list := range [...]struct {
		name               string
		percent, itemBytes int
		item               func(*document)
	}{
		{"segments", 50, 330, (*document).segment},
		{"travelers", 45, 250, (*document).traveler},
		{"ancillaries", 60, 130, (*document).ancillary},
		{"conditions", 100, 90, (*document).condition},
	} {
		end := len(d.b) + (size-len(d.b))*list.percent/100 - list.itemBytes/2
		if len(d.b) >= end {
			continue
		}
		for list.item(d.key(list.name).raw("[{")); len(d.b) < end; {
			list.item(d.raw("},{"))
		}
		d.raw("}]")
	}
	return d.b
}

type document struct {
	b   []byte
	rng rand.PCG
	// day and at are when and where the last flight ended.
	day          time.Time
	at, currency string
}

func (d *document) price() {
	base, taxes := 2900+d.n(120000), 800+d.n(24000)
	d.raw("{").key("currency").text(d.currency)
	d.key("base").money(base)
	d.key("taxes").money(taxes)
	d.key("total").money(base + taxes)
	d.raw("}")
}

func (d *document) segment() {
	const minute = "2006-01-02T15:04:05"
	minutes, carrier := 45+5*d.n(140), d.pick(carriers)
	d.key("id").code(lowerAndDigits, 12)
	d.key("carrierCode").text(carrier)
	d.key("number").number(1 + d.n(9000))
	if d.chance(25) {
		d.key("operatedBy").text(d.pick(carriers))
	}
	d.day = d.day.Add(time.Duration(40+5*d.n(200)) * time.Minute)
	for _, end := range [...]string{"departure", "arrival"} {
		if end == "arrival" {
			d.day, d.at = d.day.Add(time.Duration(minutes)*time.Minute), d.pick(airports)
		}
		d.key(end).raw("{").key("iataCode").text(d.at)
		if d.chance(60) {
			d.key("terminal").code("12345ABCDE", 1)
		}
		d.key("at").time(d.day, minute)
		d.raw("}")
	}
	d.key("durationMinutes").number(minutes)
	d.key("aircraft").text(d.pick(aircraft))
	d.key("cabin").text(d.pick(cabins))
	d.key("fareBasis").code(upperAndDigits, 6+d.n(3))
	d.key("seatsLeft").number(1 + d.n(9))
	if d.chance(50) {
		d.key("co2Kg").money(4000 + d.n(90000))
	}
}

func (d *document) traveler() {
	given, family := d.pick(givenNames), d.pick(familyNames)
	d.key("travelerId").uuid()
	d.key("type").text(d.pick(travelerTypes))
	d.key("firstName").text(given)
	d.key("lastName").text(family)
	d.key("dateOfBirth").time(d.day.AddDate(0, 0, -700-d.n(28000)), time.DateOnly)
	if d.chance(70) {
		d.key("email").raw(`"`).raw(given).raw(".").raw(family).number(d.n(100)).raw("@").raw(d.pick(mailHosts)).raw(`"`)
	}
	if d.chance(50) {
		d.key("phone").raw(`"+`).number(1e10 + d.n(8e10)).raw(`"`)
	}
	if d.chance(45) {
		d.key("passport").raw("{").key("number").code(upperAndDigits, 9)
		d.key("country").text(d.pick(countries))
		d.key("expires").time(d.day.AddDate(0, 0, 180+d.n(3400)), time.DateOnly)
		d.raw("}")
	}
	if d.chance(30) {
		d.key("loyaltyNumber").raw(`"`).raw(d.pick(carriers)).number(1e8 + d.n(9e8)).raw(`"`)
	}
}

func (d *document) ancillary() {
	d.key("sku").code(upperAndDigits, 8)
	d.key("name").text(d.pick(extras))
	d.key("quantity").number(1 + d.n(3))
	d.key("amount").money(300 + d.n(12000))
	d.key("currency").text(d.currency)
	d.key("refundable").raw(strconv.FormatBool(d.chance(30)))
	if d.chance(30) {
		d.key("seat").raw(`"`).number(1 + d.n(48)).raw(string(rune('A' + d.n(6)))).raw(`"`)
	}
}

func (d *document) condition() {
	d.key("rule").number(1 + d.n(50))
	d.key("text").raw(`"`).raw(d.pick(ruleSubjects)).raw(" ").raw(d.pick(ruleVerbs)).raw(" ").number(2 + d.n(70)).raw(" ").raw(d.pick(ruleEnds)).raw(`."`)
}

func (d *document) n(below int) int { return int(d.rng.Uint64() % uint64(below)) }

func (d *document) chance(percent int) bool { return d.n(100) < percent }

// pick favours the start of a list, as traffic favours some airports and names.
func (d *document) pick(list []string) string { return list[min(d.n(len(list)), d.n(len(list)))] }

func (d *document) raw(s string) *document {
	d.b = append(d.b, s...)
	return d
}

func (d *document) key(name string) *document {
	if n := len(d.b); n == 0 || d.b[n-1] != '{' {
		d.raw(",")
	}
	return d.raw(`"`).raw(name).raw(`":`)
}

func (d *document) text(s string) { d.raw(`"`).raw(s).raw(`"`) }

func (d *document) number(n int) *document {
	d.b = strconv.AppendInt(d.b, int64(n), 10)
	return d
}

func (d *document) money(cents int) {
	d.number(cents / 100).raw(".").number(cents / 10 % 10).number(cents % 10)
}

func (d *document) time(t time.Time, layout string) {
	d.b = append(t.AppendFormat(append(d.b, '"'), layout), '"')
}

const (
	hexDigits      = "0123456789abcdef"
	upperAndDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	lowerAndDigits = "abcdefghijklmnopqrstuvwxyz0123456789"
)

func (d *document) draw(alphabet string, n int) *document {
	for range n {
		d.b = append(d.b, alphabet[d.n(len(alphabet))])
	}
	return d
}

func (d *document) code(alphabet string, n int) { d.raw(`"`).draw(alphabet, n).raw(`"`) }

func (d *document) uuid() {
	d.raw(`"`).draw(hexDigits, 8).raw("-").draw(hexDigits, 4).raw("-4").draw(hexDigits, 3)
	d.raw("-").draw("89ab", 1).draw(hexDigits, 3).raw("-").draw(hexDigits, 12).raw(`"`)
}
