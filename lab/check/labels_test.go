package check

import (
	"testing"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/protocol"
)

func TestALabelMustNameATypeThatItsColumnHasHad(t *testing.T) {
	typed := func(as pgdata.Type) *era {
		return &era{catalog: pgdata.Catalog{{Name: "a", Columns: []*pgdata.Column{{Name: "doc", Type: &as}}}}}
	}
	k := &checker{eras: []*era{typed(pgdata.Type{Name: "text"}), typed(pgdata.Type{Name: "_jsonb", Elem: &pgdata.Type{Name: "jsonb"}})}}
	w := &write{ops: []protocol.Op{{Update: "a"}}}
	for label, right := range map[string]bool{"text": true, "jsonb[]": true, "jsonb": false, "int8": false} {
		labels := map[string]string{"doc": label}
		for _, op := range []protocol.Op{{Update: "a", Types: labels}, {Update: "a", Seen: labels}} {
			if got := k.wrongLabel(w, &protocol.Write{Ops: []protocol.Op{op}}); (got == "") != right {
				t.Errorf("for %+v, the wrong label is %q", op, got)
			}
		}
	}
}
