package write

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestTheOrderOfABackendsIDsIsBelievedOnlyIfNoReadCanHaveChangedIt(t *testing.T) {
	f := newFixture(t)
	const (
		plain, afterRead = `{"table": "t"}`, `{"table": "t", "firm": []}`
		value            = `"value":"\u0000\/u\\u"}`
		result           = `{"ids": [["t", "1"], ["t", "2"]],` + value
		unmatched        = `["t", null], ["t", "1", false], ["t", "2", false]],` + value
	)
	matched := `{"matched": true,` + result[1:]
	for i, c := range [][3]string{
		{plain + "," + plain, result, result},
		{plain, result, `{"ids":[` + unmatched},
		{plain + "," + afterRead, result, `{"ids":[["t", null], ` + unmatched},
		{plain + "," + afterRead, matched, matched},
	} {
		write := &protocol.Write{Guessed: []byte("[" + c[0] + "]"), Block: 5e15, Tables: []string{"t"}}
		claim := ticket{Client: fmt.Sprint("c", i), Issued: time.Now(), ID: 1, FirstIDs: firstIDs(write)}
		f.exec(fmt.Sprintf("SELECT levada.claim('%s'); SELECT levada.report('%[1]s', '%s')", claim, c[1]))
		f.want("SELECT rejected->0->>'message' FROM levada.ledger WHERE client = '"+claim.Client+"'", c[2])
	}
	f.want("SELECT string_agg(client, ' ' ORDER BY client) FROM levada.made", "c0 c3")
}
