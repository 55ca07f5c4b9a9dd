package client

import (
	"encoding/json"
	"math"
	"math/big"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"
)

type blob []byte

type upload struct {
	Data  []byte
	Named *blob
	Empty []byte
	Count *big.Int
	Own   map[string]string
}

func TestBytesAndOwnFieldsTravelAsTheBackendSpellsThem(t *testing.T) {
	sent := upload{[]byte{0, 255, 1}, &blob{2}, []byte{}, big.NewInt(5),
		map[string]string{"$$bytes": `,"$bytes":`, "$bigint": "5", "$bytes": `\x01`}}
	const spelled = `{"Data":{"$bytes":"\\x00ff01"},"Named":{"$bytes":"\\x02"},"Empty":{"$bytes":"\\x"},` +
		`"Count":{"$bigint":"5"},"Own":{"$$$bytes":",\"$bytes\":","$$bigint":"5","$$bytes":"\\x01"}}`

	guessed := make(chan upload, 1)
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs, Mutators: map[string]Mutator{"echo": func(_ Tx, args json.RawMessage) error {
		var got upload
		err := json.Unmarshal(args, &got)
		select {
		case guessed <- got:
		default:
		}
		return err
	}}})
	node := <-peers
	node.load(0)
	waitLive(t, c)
	w, _ := c.Mutate("echo", sent)
	if text, _ := json.Marshal(node.read()); !strings.Contains(string(text), spelled) {
		t.Errorf("the node got %s", text)
	}
	if got := <-guessed; !reflect.DeepEqual(got, sent) {
		t.Errorf("the guess got %v", got)
	}
	_, _ = c.Mutate("next", nil) // for settleFirst to read
	settleFirst(node, `{"value": `+spelled+`}`)
	var got upload
	if err := w.Value(deadline(t), &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("the value is %v, %v", got, err)
	}
}

func TestArgumentsKeepTheirSpellingBesideBytes(t *testing.T) {
	price := json.Number("12345678901234567.891")
	for _, args := range []any{
		struct {
			A json.Number  `json:",string"`
			B *json.Number `json:",string"`
			C []json.Number
			D json.Number
		}{price, &price, []json.Number{price}, price},
		map[json.Number]json.Number{"1": "2"}, map[*big.Int]int{big.NewInt(1): 2},
		[]json.Marshaler{(*big.Int)(nil), nil},
	} {
		want, _ := json.Marshal([]any{args, map[string]string{"$bytes": `\x01`}})
		if got, err := encodeArgs([]any{args, []byte{1}}); string(got) != string(want) {
			t.Errorf("got %s, %v; want %s", got, err, want)
		}
	}
}

type appender struct{ X int }

func (appender) AppendText(b []byte) ([]byte, error) { return append(b, "appended"...), nil }

func TestArgumentsWithoutTagsAreLeftToJSONMarshal(t *testing.T) {
	args := struct {
		A appender
		B int    `json:"€"`
		C int    `json:"c,format:unix"`
		D []byte `json:"-"`
	}{D: []byte{1}}
	want, _ := json.Marshal(args)
	if got, err := encodeArgs(args); string(got) != string(want) {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}

func TestBytesAndBigintsAreFoundWhereverTheyAre(t *testing.T) {
	type inner struct{ Data blob }
	for _, args := range []any{
		[]byte{}, &blob{1}, big.NewInt(1), *big.NewInt(1), [1][]any{{1, inner{blob{1}}}}, Values{"a": 1, "b": []byte{1}},
		struct{ inner }{inner{blob{1}}}, struct{ *inner }{&inner{blob{1}}}, []json.Marshaler{big.NewInt(1)},
	} {
		if got, err := encodeArgs(args); !strings.Contains(string(got), `{"$b`) {
			t.Errorf("%#v: got %s, %v", args, got, err)
		}
	}
	cycle := Values{}
	cycle["a"], cycle["b"] = cycle, cycle
	if _, err := encodeArgs(cycle); err == nil {
		t.Error("a cycle was encoded")
	}
}

type level uint8

func (level) MarshalText() ([]byte, error) { return []byte("high"), nil }

func TestOtherArgumentsAreEncodedAsByJSONMarshal(t *testing.T) {
	type embedded struct{ Inner int }
	for _, args := range []any{
		nil, "<\u2028>", 1e21, int64(math.MaxInt64), TemporaryID(-5), json.Number("1.50"), []any{json.Number("7"), nil},
		[]byte(nil), (*big.Int)(nil), [2]byte{1, 2}, []level{1}, net.IPv4(1, 2, 3, 4), time.Unix(1, 5), time.Second,
		json.RawMessage(`{"b": 1.0, "a": "\ud800"}`), json.RawMessage(nil), map[int]bool{2: true, 10: false},
		Values{"b": []int(nil), "a": Values{"n": json.Number("1"), "raw": json.RawMessage("[1]")}},
		struct {
			embedded
			A []byte    `json:"a,omitempty"`
			B int64     `json:"b,string"`
			C time.Time `json:",omitzero"`
			D []byte    `json:"-"`
		}{A: []byte{}},
		math.NaN(), func() {}, json.RawMessage("{"),
	} {
		want, wantErr := json.Marshal(args)
		if got, err := encodeArgs(args); (err == nil) != (wantErr == nil) || err == nil && string(got) != string(want) {
			t.Errorf("%#v: got %s, %v; want %s, %v", args, got, err, want, wantErr)
		}
	}
}
