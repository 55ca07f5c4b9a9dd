package sim

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/protocol"
)

// socket is the network between a client and a hub, and the least of a gateway that joins them.
type socket struct {
	*world
	client  *simClient
	witness *Witness // the client's when it dialed; a reload gives it another
	node    *simNode
	number  uint64 // as the client's core knows it

	up   []protocol.Message
	down []frame
	busy bool
	cut  bool // the client has left it, and the node does not know yet

	hello       *protocol.Hello // until it is joined
	clientID    string
	user        string
	who         identity
	queries     map[uint32]*subscribed
	group       *groups.Group
	loads       []*patch.Load
	sent        keys                  // that the client holds once it has every patch
	content     protocol.ContentIndex // that it resumed by
	offered     []namedRow            // the replica when the socket was opened
	step        uint64
	sentVersion uint64 // of the last patch
	loaded      uint64 // of the node that it joined

	schemaID, announced string // of the last patch, and of the next
}

type namedRow struct {
	table string
	cells row.Row
}

type frame struct {
	bytes  []byte
	binary bool
}

type keys map[replica.Item]bool

func (k keys) set(list protocol.Items, held bool) keys {
	for table, key := range list.All() {
		if item := (replica.Item{Table: table, Key: string(key)}); held {
			k[item] = true
		} else {
			delete(k, item)
		}
	}
	return k
}

func (k keys) items() (list protocol.Items, digest uint32) {
	for _, item := range slices.SortedFunc(maps.Keys(k), func(a, b replica.Item) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key))
	}) {
		list, digest = list.Append(item.Table, []byte(item.Key)), digest+protocol.Hash(item.Table, []byte(item.Key))
	}
	return list, digest
}

// Busy implements patch.Socket.
func (s *socket) Busy() bool { return s.busy }

// Send implements patch.Socket.
func (s *socket) Send(m protocol.Message) {
	text, err := protocol.Marshal(m)
	cases.Must(err)
	if schema, ok := m.(*protocol.Schema); ok {
		s.announce(schema.ID, schema.Schema)
	}
	if _, isBeat := m.(*protocol.Beat); !isBeat {
		s.down = append(s.down, frame{text, false})
	}
}

// SendPatch implements patch.Socket.
func (s *socket) SendPatch(patch []byte, _ bool) {
	var p protocol.Patch
	cases.Must(p.Decode(patch))
	s.down, s.step = append(s.down, frame{bytes.Clone(patch), true}), p.FromStep+1
	s.sentVersion = p.Version
	for _, state := range p.Queries {
		s.queries[state.ID].answered = state.State == protocol.Complete
	}
	schema := s.takeUpSchema()
	s.sent.set(p.Deletes, false)
	if p.ByContent {
		s.keep(&p, schema)
	}
	for table, cells := range p.Puts.All() {
		s.sent[replica.Item{Table: table, Key: string(schema.Tables[table].AppendKey(nil, cells))}] = true
	}
}

// Room implements patch.Loader.
func (s *socket) Room() int { return s.Knobs.Room }

// Keep implements patch.Loader. No row goes ahead here, so each patch has all of its own.
func (s *socket) Keep(bool) {}

// Withdraw implements patch.Loader.
func (s *socket) Withdraw(*patch.Load, protocol.Items) {}

// Load implements patch.Loader. A load ends when the node reads an answer to it, which is queued as if the client had sent it.
func (s *socket) Load(l *patch.Load, _ protocol.Items) {
	s.Counts["loads"]++
	s.up, s.loads = append(s.up, &protocol.Got{Rows: uint64(len(s.loads))}), append(s.loads, l)
}

// keep adds the keys of the rows that a patch by content keeps.
func (s *socket) keep(p *protocol.Patch, schema *row.Schema) {
	for _, offered := range s.offered {
		if t := cmp.Or(schema.Table(offered.table), row.Aggregates); p.Keeps(s.content, s.content.Salt.Fingerprint(offered.table, offered.cells)) {
			s.sent[replica.Item{Table: t.ID, Key: string(t.AppendKey(nil, offered.cells))}] = true
		}
	}
}

// confused reports whether another row of the replica has the same place as this one in the content that the client offered.
// The protocol then has both sent again.
func (s *socket) confused(r namedRow) bool {
	own := s.content.Salt.Fingerprint(r.table, r.cells)
	place, found := s.content.Find(own)
	return !found && slices.ContainsFunc(s.offered, func(offered namedRow) bool {
		other := s.content.Salt.Fingerprint(offered.table, offered.cells)
		otherPlace, otherFound := s.content.Find(other)
		return other != own && otherPlace == place && !otherFound
	})
}

func (s *socket) deliverDown() bool {
	if len(s.down) == 0 || s.cut {
		return false
	}
	f := s.down[0]
	s.down = s.down[1:]
	s.client.receive(s, f)
	return true
}

// end tells the node that the socket has closed.
func (s *socket) end() {
	if s.group != nil {
		s.group.Leave()
	}
	s.Counts["frames lost"] += len(s.down)
	s.sockets = slices.DeleteFunc(s.sockets, func(other *socket) bool { return other == s })
}

// deliverUp handles the client's next message. Those of a cut socket can still arrive, after a newer socket's.
func (s *socket) deliverUp() bool {
	if len(s.up) == 0 || s.cut && s.group == nil {
		return false
	}
	// A gateway has a client wait for its version. Here the hub is left to do that, unless a migration lies between.
	message := s.up[0]
	if hello, ok := message.(*protocol.Hello); ok && hello.Position.Version > 0 &&
		s.at(hello.Position.Version).engine.Number > s.node.adopted().Number {
		return false
	}
	s.up = s.up[1:]
	s.log("node %d reads from client %d: %T %s", s.node.number, s.client.number, message, cases.Encode(message))
	switch m := message.(type) {
	case *protocol.Hello:
		s.greet(m)
	case *protocol.Have:
		s.join(nil, m.Content, "resumes from need_content")
	case *protocol.Open:
		s.subscribe(m.Queries)
		s.group.Open(m.Queries)
	case *protocol.Close:
		s.group.Close(s.now, m.IDs)
	case *protocol.Token:
		s.who = Identify(m.Token)
		s.group.Refresh(cases.RawValues(s.who.claims))
	case *protocol.Write:
		s.write(m)
	case *protocol.Got:
		if m.Settled == 0 { // this ledger always has room
			s.loads[m.Rows].Sent()
		}
	}
	return true
}

func Sign(claims object) string {
	return "." + base64.RawURLEncoding.EncodeToString(cases.Encode(claims)) + "."
}

func Identify(token string) (who identity) {
	text, err := base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])
	cases.Must(err)
	cases.Must(cases.Decode(text, &who.claims))
	who.Text = string(text)
	return who
}

func (s *socket) greet(hello *protocol.Hello) {
	s.hello, s.who = hello, Identify(hello.Token)
	tables := row.SubsetOf(hello.Schema)
	if hello.Schema == "" && s.clientID[len(s.clientID)-1]%2 == 0 { // as if the schema were large
		tables = row.Subset{}
	}
	schema, id := s.node.hub.Public().Text(tables)
	s.announce(id, schema)
	s.Send(&protocol.Welcome{Client: s.clientID, Epoch: cases.Epoch, SchemaID: id, Schema: schema})
	switch {
	case hello.Content != nil:
		s.join(nil, hello.Content, "resumes from the hello")
	case hello.Held == nil:
		s.join(nil, nil, "first loads")
	default:
		has := s.recordedKeys(hello.Held)
		if _, digest := has.items(); has != nil && digest == hello.Held.Digest && hello.Position.Version >= s.node.loaded {
			s.join(has, nil, "resumes from a record")
		} else {
			s.Send(&protocol.NeedContent{})
		}
	}
}

// join does not wait for the node to reach the client's version, which leaves that to the hub.
func (s *socket) join(held keys, content protocol.Content, source string) {
	claims := cases.RawValues(s.who.claims)
	s.schemaID, s.user = s.hello.Schema, string(claims["sub"])
	s.subscribe(s.hello.Queries)
	a := groups.Arrival{
		Client: s.clientID, User: s.user, Claims: claims, Position: s.hello.Position,
		Settled: s.hello.Settled, Queries: s.hello.Queries,
		Socket: s, Record: s.takeRecord, Loaded: func() {}, Schema: s.hello.Schema, Announced: s.announced,
		Edits: s.hello.Edits,
	}
	if s.Knobs.Room > 0 {
		a.Loader, a.Post = s, func(f func()) { f() }
	}
	s.sent = (keys{})
	if held != nil {
		list, _ := held.items()
		a.Replica, a.Churn, s.sent = resume.ByKeys(list, a.Position.Version), len(held)%2, held
	} else if content != nil {
		a.Replica, _ = resume.ByContent(content)
		s.content, _ = content.Index()
	}
	s.Counts[source]++
	if a.Position.Version > s.node.store.Version() {
		s.Counts["resumes on a node that is behind"]++
	}
	s.loaded, s.group = s.node.loaded, s.node.hub.Join(a)
}

// write does what package write does: the operations and the ledger's row change in one commit, at most once.
func (s *socket) write(m *protocol.Write) {
	ledger, known := s.Latest().ledger[s.clientID]
	if m.ID <= ledger.Last {
		s.Counts["repeated writes"]++
		return
	}
	if m.ID > ledger.Last+1 {
		cases.Fail("write", "client %d sent write %d after %d", s.client.number, m.ID, ledger.Last)
	}
	step := s.client.writes[m.ID-1]
	ledger.Last, ledger.Rejected = m.ID, slices.DeleteFunc(append([]protocol.Rejection{}, ledger.Rejected...),
		func(r protocol.Rejection) bool { return r.ID <= m.Settled })
	if step.Do == cases.DoReject {
		step.Ops = nil
		ledger.Rejected = append(ledger.Rejected, protocol.Rejection{ID: m.ID, Code: protocol.Forbidden})
	}
	op := row.Op{Kind: row.Insert, Table: row.LedgerTable, Row: ledgerRow(s.clientID, ledger)}
	if known {
		op.Kind = row.Update
	}
	s.commit(step, &op).ledger[s.clientID] = ledger
}

func ledgerRow(client string, l protocol.Ledger) row.Row {
	last, rejected := row.AppendInt(nil, int64(l.Last)), row.Cell(cases.Encode(l.Rejected))
	return row.Row{}.Append(row.Cell(client)).Append(last).Append(rejected)
}

func clientID(number int) string { return fmt.Sprint("client-", number) }
