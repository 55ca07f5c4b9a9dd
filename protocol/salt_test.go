package protocol

import (
	"encoding/hex"
	"testing"
)

// The first number is from the reference implementation of HalfSipHash. The TypeScript client's tests have the same ones.
func TestASaltedContentHasItsDocumentedBytes(t *testing.T) {
	const salt = Salt(0x0706050403020100)
	if got := salt.Fingerprint("", nil); got != 0x157338f8122455be {
		t.Errorf("one zero byte gives %#x", got)
	}
	var rows []uint64
	for n := range 9 {
		rows = append(rows, salt.Fingerprint("notes"[:n%6], []byte("\x02\x01\xffabcde")[:n]))
	}
	if got := hex.EncodeToString(salt.NewContent(rows, false)); got != "092d3501b9256c4cbce5e2a8c5d66addbe552412ca88ed64fdb15b7a0d457c2c8d8125707f39ac420001020304050607" {
		t.Errorf("got %s", got)
	}
}

func TestAContentTellsItsSalt(t *testing.T) {
	for _, n := range []int{0, 1, 63, 64, 1000} {
		for _, brief := range []bool{false, true} {
			for _, salt := range []Salt{0, 1 << 63} {
				index, ok := salt.NewContent(counted(0, n), brief).Index()
				if !ok || index.Salt != salt || index.Len() != n || index.Brief() != (brief && n >= 64) {
					t.Errorf("%d rows, brief %v, salt %#x: well formed %v, with the salt %#x", n, brief, salt, ok, index.Salt)
				}
			}
		}
	}
}
