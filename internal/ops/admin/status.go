package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/ops/explain"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/write"
	"github.com/levada-sync/levada/internal/write/unsaved"
)

const (
	statusSubject = "levada.peer.status"
	// Nodes do not know each other, so the cluster is whoever answers in this time.
	rollCall = 400 * time.Millisecond

	farBehind = 2 * time.Second
	// Postgres is asked twice a second, and a write normally takes milliseconds.
	postgresLost, writeStuck = 2 * time.Second, 5 * time.Second
)

// Phase is what a node is doing.
type Phase string

// The phases.
const (
	AwaitingPostgres Phase = "waiting for Postgres"
	Copying          Phase = "getting its copy up to date"
	Serving          Phase = "serving"
	Draining         Phase = "draining"
)

// NodeStatus is how one node is.
type NodeStatus struct {
	Name     string        `json:"name"`
	Build    string        `json:"build"`
	Settings string        `json:"settings"`
	Uptime   time.Duration `json:"uptime_ns"`
	Phase    Phase         `json:"phase"`
	Said     string        `json:"said,omitempty"` // last, if it has no copy
	Epoch    string        `json:"epoch"`
	Version  uint64        `json:"version"`
	Behind   time.Duration `json:"behind_ns"`
	Unfit    string        `json:"unfit,omitempty"` // why it sends clients to other nodes
	Writes   write.Trouble `json:"writes"`
	Latest   Point         `json:"latest"`

	Unreached []string               `json:"unreached,omitempty"` // as in Config
	Indexes   []explain.LocalIndex   `json:"indexes"`             // that it has built in its own copy, or wants to
	KeptUse   map[string]declare.Use `json:"kept_use,omitempty"`  // by label
	Failures  []unsaved.Failure      `json:"failures,omitempty"`  // only between nodes
}

// Status is the cluster as one node finds it.
type Status struct {
	Nodes        []NodeStatus       `json:"nodes"`
	Down         []string           `json:"down"` // the nodes that have fallen silent in the last ten minutes, without having left
	PostgresDown bool               `json:"postgres_down"`
	FailedWrites []FailedWrite      `json:"failed_writes"`
	Slot         *inspect.Slot      `json:"slot"`
	Standbys     *failover.Standbys `json:"standbys"`
	Stream       *changelog.Stream  `json:"stream"`
	Needs        []pg.Need          `json:"needs"` // all but the warnings are among the problems too
	Kept         []KeptQuery        `json:"kept"`
	Problems     []string           `json:"problems"`
}

// own never waits for the engine, so a node that is stuck still answers.
func (s *Server) own() NodeStatus {
	state := s.config.Engine.State()
	n := NodeStatus{
		Name: s.config.Name, Build: Version(), Settings: s.config.Settings, Uptime: time.Since(s.started),
		Phase: s.config.Phase(), Epoch: state.Epoch.ID, Version: state.Version, Behind: state.Behind,
		Unfit: s.config.Unfit(), Writes: s.config.Writes(), Latest: s.history.last(), Indexes: s.history.lastIndexes(),
		KeptUse: s.config.KeptUsage.All(),
	}
	if s.config.Unreached != nil {
		n.Unreached = s.config.Unreached()
	}
	if said := s.config.Messages.list(); !state.Ready && len(said) > 0 {
		n.Said = said[len(said)-1].Text
		for _, message := range said { // whatever else has failed since is only a consequence
			if n.Phase == AwaitingPostgres && strings.HasPrefix(message.Text, string(AwaitingPostgres)) {
				n.Said = message.Text
			}
		}
	}
	return n
}

func (s *Server) ownInFull() NodeStatus {
	n := s.own()
	n.Failures = s.config.Failures.Latest()
	return n
}

func (s *Server) answerPeers() (stop func() error, err error) {
	subscription, err := s.config.Log.Bus().Subscribe(statusSubject, func(question *nats.Msg) {
		text, _ := json.Marshal(s.ownInFull()) // cannot fail
		_ = question.Respond(text)             // the asker then goes without
	})
	if err != nil {
		return nil, fmt.Errorf("listen for questions about this node: %w", err)
	}
	return subscription.Unsubscribe, nil
}

func (s *Server) askPeers(ctx context.Context) (others []NodeStatus) {
	bus := s.config.Log.Bus()
	answers, err := bus.SubscribeSync(bus.NewInbox())
	if err != nil {
		return nil
	}
	defer answers.Unsubscribe()
	ctx, cancel := context.WithTimeout(ctx, rollCall)
	defer cancel()
	for err = bus.PublishRequest(statusSubject, answers.Subject, nil); err == nil; {
		var message *nats.Msg
		var n NodeStatus
		message, err = answers.NextMsgWithContext(ctx)
		if err == nil && json.Unmarshal(message.Data, &n) == nil && n.Name != s.config.Name {
			others = append(others, n)
		}
	}
	return others
}

func (s *Server) gather(ctx context.Context) (*Status, error) {
	status := new(Status)
	var postgresErr, logErr error
	var asking sync.WaitGroup
	asking.Go(func() { status.Stream, logErr = s.stream.get() })
	var obstacles []snapshot.Obstacle
	var obstaclesLate bool
	var tablesErr error
	asking.Go(func() { // one question at a time, since each takes a connection, and Postgres may have few to spare
		if status.Slot, postgresErr = s.slot.get(); postgresErr != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*askPatience)
		defer cancel()
		obstacles, _ = snapshot.Obstacles(ctx, s.config.Installation.DB) // the slot's error says as much as those that are ignored
		obstaclesLate = ctx.Err() != nil
		status.Needs, _ = inspect.Needs(ctx, s.config.Installation)
		if standbys, err := install.Standbys(ctx, s.config.Installation.DB, nil); err == nil {
			status.Standbys = standbys
		}
		tablesErr = inspect.CheckTables(ctx, s.config.Installation.DB)
	})
	var cutOff []string
	if s.config.Log.Shared() {
		asking.Go(func() { cutOff, status.Down = s.config.Missing(ctx) })
		status.Nodes = s.askPeers(ctx)
	}
	asking.Wait()
	status.Nodes = append(status.Nodes, s.ownInFull())
	slices.SortFunc(status.Nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
	status.Down = slices.DeleteFunc(status.Down, func(name string) bool { // it has been started again
		return slices.Contains(cutOff, name) || slices.ContainsFunc(status.Nodes, func(n NodeStatus) bool { return n.Name == name })
	})
	status.gatherFailures()
	status.judgeSources(postgresErr, logErr)
	if obstaclesLate {
		status.problem("Postgres did not say in time whether a backfill is stuck, so problems may be missing here; ask again")
	}
	for _, obstacle := range obstacles {
		status.problem("%v", obstacle)
	}
	for _, need := range status.Needs {
		if !need.Warning {
			status.problem("%v", need)
		}
	}
	status.judgeTables(tablesErr, s.config.Engine.State().Epoch.Schema)
	status.addKept(s.config.Engine.State().Epoch.Schema)
	status.judgeNodes()
	for _, name := range cutOff {
		status.problem("%s is running, but is cut off from the log", name)
	}
	return status, nil
}

func (s *Status) problem(format string, args ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, args...))
}

func (s *Status) judgeSources(postgresErr, logErr error) {
	switch slot := s.Slot; {
	case postgresErr != nil:
		s.PostgresDown = true
		s.problem("Postgres does not answer: %s", OneLine(postgresErr))
	case slot == nil || slot.Lost:
		s.problem("there is no usable slot: a tailer will make one, once Postgres's open transactions, index builds and VACUUMs have ended")
	case slot.Owner == "":
		s.problem("no tailer reads the slot, so no commit reaches a client, and WAL piles up: start one")
	case slot.Limit > 0 && slot.Kept > slot.Limit/2:
		s.problem("the slot keeps over half of max_slot_wal_keep_size; passing it loses the slot")
	}
	switch {
	case logErr != nil:
		s.problem("%v", logErr)
	case s.Standbys != nil && s.Standbys.Obstacle() != "":
		s.problem("%s", s.Standbys.Obstacle())
	case s.Stream == nil:
		s.problem("the log has no stream yet; if that lasts, the tailer's output says why")
	case s.Stream.Stalled() && s.Slot != nil && s.Slot.Owner != "":
		s.problem("the log has stored nothing for %v, so WAL piles up; the tailer's output says why",
			s.Stream.Idle.Round(time.Second))
	case len(s.Stream.Lagging) > 0:
		s.problem("log servers are down or behind: %v", s.Stream.Lagging)
	}
}

// judgeTables takes this node's schema, which is nil until it has a copy.
func (s *Status) judgeTables(tablesErr error, schema *row.Schema) {
	if errors.Is(tablesErr, pg.ErrSetup) { // of any other, the slot's error says as much
		s.problem("%s", strings.Join(strings.Fields(tablesErr.Error()), " "))
	}
	if schema == nil {
		return
	}
	if _, err := permit.RulesOf(schema); err != nil {
		s.problem("some rules do not fit the schema, so their tables are closed: %s. Unless a column is only being "+
			"backfilled, correct them and run levada apply", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
}

// UnreachedAdvice follows the news that a node cannot reach another.
const UnreachedAdvice = "they cannot watch each other, or take over clients: " +
	"check firewalls, --tls-cert, --peer-listen and --peer-advertise"

func (s *Status) judgeNodes() {
	for _, n := range s.Nodes {
		switch {
		case n.Said != "":
			s.problem("%s is %s. It last said: %s", n.Name, n.Phase, n.Said)
		case n.Behind > farBehind:
			s.problem("%s is %v behind", n.Name, n.Behind.Round(100*time.Millisecond))
		}
		switch writes := n.Writes; {
		case n.Phase == AwaitingPostgres:
		case writes.PostgresLost > postgresLost:
			s.problem("%s has not reached Postgres for %v, so it saves no write", n.Name, writes.PostgresLost.Round(time.Second))
		case writes.LongestWait > writeStuck:
			s.problem("a write has waited on %s for %v: %s. It is %s", n.Name, writes.LongestWait.Round(time.Second),
				strings.Join(strings.Fields(cmp.Or(writes.LastError, "its first attempt has not ended")), " "), writes.Write)
		}
		for _, index := range n.Indexes {
			if index.State == store.IndexFailed {
				s.problem("%s could not build the index %s, and tries again every minute: %s", n.Name, index.Name, index.Error)
			}
		}
		if len(n.Unreached) > 0 {
			s.problem("%s cannot reach the peer ports of %d other nodes, such as %s; %s",
				n.Name, len(n.Unreached), n.Unreached[0], UnreachedAdvice)
		}
		if n.Unfit != "" {
			s.problem("%s is not ready, and sends clients to other nodes: %s", n.Name, n.Unfit)
		}
	}
	if slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Settings != s.Nodes[0].Settings }) {
		s.problem("the nodes run with different configuration files or secrets, so their limits or the tokens that they take may differ")
	}
}
