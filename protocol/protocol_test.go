package protocol

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

var sample = Patch{
	First: true, Claims: true, FromVersion: 1 << 40, FromStep: 7, Version: 1<<40 + 9, Digest: 0xdeadbeef,
	Queries: []QueryState{{ID: 1, State: Complete}, {ID: 300, State: Refused, Code: OverBudget, Message: "größe"}},
	Ledger:  &Ledger{Last: 12, Rejected: []Rejection{{11, Forbidden, "no"}}},
	Deletes: Items{}.Append(3, []byte{2, 7}), DeleteCount: 1,
	Puts: Items{}.Append(1, []byte{2, 1, 0}).Append(200, make([]byte, 300)), PutCount: 2,
}

func TestAPatchSurvivesItsFrameAndNoPartOfOneIsAPatch(t *testing.T) {
	frame := sample.Append(nil)
	var got Patch
	if err := got.Decode(frame); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for n := range frame {
		if got.Decode(frame[:n]) == nil {
			t.Errorf("the first %d bytes were taken for a patch", n)
		}
	}
}

// Clients in other languages compute this too, so it can never change.
func TestHashIsFixed(t *testing.T) {
	if got := Hash(3, []byte("123456789")); got != 0x107b63b2 {
		t.Errorf("got %#x", got)
	}
}

func FuzzPatch(f *testing.F) {
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var p, again Patch
		if p.Decode(frame) != nil {
			return
		}
		if err := again.Decode(p.Append(nil)); err != nil || !reflect.DeepEqual(p, again) {
			t.Fatalf("%+v became %+v, %v", p, again, err)
		}
		if n, ok := p.Puts.Count(); !ok || n != p.PutCount {
			t.Fatalf("%d puts counted as %d", p.PutCount, n)
		}
	})
}

func FuzzMessage(f *testing.F) {
	f.Add([]byte(`{"type":"hello","protocol":1,"queries":[{"id":1,"query":{"from":"a"}}],"held":{"gained":"AQEA"}}`))
	f.Add([]byte(`{"id":1,"ops":[{"insert":"a","row":{"id":1}}],"type":"write"}`))
	f.Add([]byte(`{"type":"need_content"}`))
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := Unmarshal(frame)
		if _, unknown := m.(*Unknown); err != nil || unknown {
			return
		}
		if frame, err = Marshal(m); err != nil {
			t.Fatal(err)
		}
		if again, err := Unmarshal(frame); err != nil || again.messageType() != m.messageType() {
			t.Fatalf("%s became %+v, %v", frame, again, err)
		}
	})
}

func TestTheLengthOfAnEarlyHelloTellsNothingOfItsToken(t *testing.T) {
	offer := func(token, guess string) string {
		text, _ := Marshal(&Hello{Token: token, Queries: []Query{{Query: []byte(`"` + strings.Repeat(guess, 20) + `"`)}}})
		offered := OfferHello(text)
		if back, err := FindEarlyHello([]string{strings.Join(offered, ", ")}).Text(); string(back) != string(text) {
			t.Fatalf("it came back as %q, %v", back, err)
		}
		return offered[1]
	}
	const guess, other = "abcdefghijklmnopqrstuvwxyz0123456789", "9876543210zyxwvutsrqponmlkjihgfedcba"
	if right, wrong := offer(guess, guess), offer(other, guess); len(right) != len(wrong) {
		t.Errorf("a right guess makes %d bytes, and a wrong one %d", len(right), len(wrong))
	}
}

// A total is named by its query's text as json.Marshal gives it, and a write's limit counts its bytes.
func TestAQueryKeepsItsEscapesAndAWriteGetsNone(t *testing.T) {
	text := json.RawMessage(`["<",">","&"]`)
	escaped, _ := json.Marshal(text)
	for m, want := range map[Message][]byte{&Open{Queries: []Query{{Query: text}}}: escaped, &Write{Args: text}: text} {
		if got, err := Marshal(m); err != nil || !bytes.Contains(got, want) {
			t.Errorf("%s lacks %s: %v", got, want, err)
		}
	}
}
