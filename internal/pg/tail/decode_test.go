package tail

import (
	"encoding/binary"
	"testing"

	"github.com/levada-sync/levada/internal/pg/schema/schematest"
	"github.com/levada-sync/levada/internal/row"
)

func FuzzDecoder(f *testing.F) {
	_, state := schematest.FuzzSchema()
	relation, tuple := "R\x00\x00\x00\x01public\x00t\x00d\x00\x05", "\x00\x05"
	printed := tuple
	for i, text := range []string{"7", "7.00", "1.5", "1", "[0:1]={a,NULL}"} {
		value := "t" + string(binary.BigEndian.AppendUint32(nil, uint32(len(text)))) + text
		relation, tuple = relation+"\x01"+string(rune('a'+i))+"\x00\x00\x00\x00\x00\x00\x00\x00\x00", tuple+"b"+schematest.FuzzValues[i]
		printed += value
	}
	for _, change := range []string{
		"I\x00\x00\x00\x01N" + printed,
		"I\x00\x00\x00\x01N" + tuple, "U\x00\x00\x00\x01K" + tuple + "N\x00\x05uunnn", "D\x00\x00\x00\x01O" + tuple,
		"T\x00\x00\x00\x01\x00\x00\x00\x00\x01",
	} {
		d := newDecoder("", state, nil)
		for _, message := range []string{relation, change} {
			if _, err := d.decode([]byte(message)); err != nil {
				f.Fatalf("the seed %q is malformed: %v", message, err)
			}
		}
		f.Add([]byte(relation), []byte(change))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		check := func(ops []row.Op) error {
			for _, op := range ops {
				if op.Kind == row.Migrate {
					t.SkipNow()
				}
				schematest.WellFormed(t, op.Row, len(schematest.FuzzValues))
				schematest.WellFormed(t, op.Key, 1)
			}
			return nil
		}
		d := newDecoder("", state, nil)
		d.piece.pass = check
		_, _ = d.decode(first)
		_, _ = d.decode(second)
		_ = check(d.piece.take())
	})
}
