package write

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// asMember returns a Writer whose login has the table "event" only as a member of the role that owns it, and a function
// that runs SQL in which those two are called MEMBER and KEEPER.
func asMember(f *fixture) (*Writer, func(sql string)) {
	name := f.value("SELECT current_database()")
	roles := strings.NewReplacer("MEMBER", quote(name), "KEEPER", quote(name+"_keeper"))
	exec := func(sql string) { f.Helper(); f.exec(roles.Replace(sql)) }
	exec(`CREATE ROLE KEEPER; CREATE ROLE MEMBER LOGIN IN ROLE KEEPER; ALTER TABLE event OWNER TO KEEPER;
		GRANT USAGE ON SCHEMA levada TO MEMBER; GRANT ALL ON ALL TABLES IN SCHEMA levada TO MEMBER;
		GRANT ALL ON ALL FUNCTIONS IN SCHEMA levada TO MEMBER`)
	address, _ := url.Parse(f.url)
	address.User = url.User(name)
	f.url = address.String()
	return f.node(Config{}), exec
}

func TestAWriteWaitsWhileTheRoleLacksTheRightsOfItsTablesOwner(t *testing.T) {
	for name, grant := range map[string]string{"none": "", "to read": "GRANT SELECT ON event TO MEMBER"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			w, exec := asMember(f)
			exec("REVOKE KEEPER FROM MEMBER; " + grant)
			settled := make(chan protocol.Code, 1)
			go func() { settled <- f.settle(w, "c", time.Now(), ops(1, `{"insert": "event", "row": {"n": 1}}`)) }()
			f.until("the write waits, or is settled", func() bool {
				return len(settled) > 0 || strings.Contains(w.Trouble().LastError, "GRANT the table's owner")
			})
			exec("GRANT KEEPER TO MEMBER")
			<-settled
			f.want("SELECT count(*) FROM event", "1")
		})
	}
}

func TestAWriteThatTheOwnerMayNotMakeIsStillRejected(t *testing.T) {
	f := newFixture(t)
	w, exec := asMember(f)
	exec("REVOKE INSERT ON event FROM KEEPER")
	f.settle(w, "c", time.Now(), ops(1, `{"insert": "event", "row": {"n": 1}}`))
	if list := f.rejections("c"); len(list) != 1 || list[0].Code != protocol.Forbidden {
		t.Errorf("the rejections are %v", list)
	}
}

func TestAWriteWaitsWhileTheRoleLacksTheRightsOfATableThatItsRuleReads(t *testing.T) {
	f := newFixture(t)
	w, exec := asMember(f)
	exec("ALTER TABLE doc OWNER TO MEMBER; ALTER TABLE member OWNER TO KEEPER; REVOKE KEEPER FROM MEMBER")
	settled := make(chan protocol.Code, 1)
	write := ops(1, `{"insert": "doc", "row": {"id": 3, "team": 1, "title": "new"}}`)
	go func() { settled <- f.settle(w, "c", time.Now(), write) }()
	f.until("the write waits, or is settled", func() bool {
		return len(settled) > 0 || strings.Contains(w.Trouble().LastError, "GRANT the table's owner")
	})
	exec("GRANT KEEPER TO MEMBER")
	<-settled
	f.want("SELECT title FROM doc WHERE id = 3", "new")
}
