package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/network"
)

// Guests are few, so each is far busier than the workload's users.
const (
	guestCount    = 12
	guestActsPerS = 2
	guestNavShare = 0.25
	guestStream   = 1 << 38
)

// guests are further devices of the first users, run by another program, so that a client in any language can be put
// through a run. That program is told what they do, one order a line, and records their histories. They are checked,
// but not measured. Without a program, every method does nothing. One goroutine at a time may use them.
type guests struct {
	crowd   *crowd
	program *exec.Cmd
	orders  *json.Encoder
	answers *json.Decoder
	random  *rand.Rand
	all     []guest
	err     error // the first
}

type guest struct {
	*user                             // only for who it is; it has no device
	params map[string]workload.Values // by pane
}

// order is a line of the program's input. lab/README.md describes them.
type order map[string]any

// guestAnswer is the line of its output that follows each of the orders settle and end.
type guestAnswer struct {
	Events   []string
	Problems []string
}

// inviteGuests returns once they have loaded. The program is killed when ctx ends.
func (c *crowd) inviteGuests(ctx context.Context, command string) (*guests, error) {
	g := &guests{crowd: c, random: c.random(guestStream)}
	if command == "" {
		return g, nil
	}
	tap, err := network.StartTap(ctx, c.dialer)
	if err != nil {
		return nil, err
	}
	g.program = exec.CommandContext(ctx, "sh", "-c", "exec "+command)
	g.program.Stderr = os.Stderr
	in, inErr := g.program.StdinPipe()
	out, outErr := g.program.StdoutPipe()
	if err := errors.Join(inErr, outErr, g.program.Start()); err != nil {
		return nil, fmt.Errorf("--guests: %w", err)
	}
	g.orders, g.answers = json.NewEncoder(in), json.NewDecoder(out)
	for i, host := range c.users()[:min(guestCount, len(c.seats))] {
		u := &user{crowd: c, name: fmt.Sprintf("guest-%d", i), who: host.who, claims: host.claims}
		g.all = append(g.all, guest{u, map[string]workload.Values{}})
		g.send(order{"do": "join", "guest": u.name, "token": u.token(), "nodes": c.plan.Nodes, "folder": c.histories,
			"tap": tap, "seed": g.random.Int32()})
		for _, pane := range c.paneNames {
			g.navigate(g.all[i], pane)
		}
	}
	g.ask("settle")
	return g, g.err
}

func (g *guests) send(o order) {
	if g.err == nil {
		g.err = g.orders.Encode(o)
	}
}

func (g *guests) ask(what string) {
	if g.program == nil {
		return
	}
	var answer guestAnswer
	g.send(order{"do": what})
	if g.err == nil {
		g.err = g.answers.Decode(&answer)
	}
	if g.err != nil {
		g.err = fmt.Errorf("the program of --guests did not %s: %w", what, g.err)
	}
	for _, event := range answer.Events {
		g.crowd.tally.Event("a guest %s", event)
	}
	for _, problem := range answer.Problems {
		g.crowd.violation(g.all[0].user, verdict.Converges, "a guest's own program found fault", problem)
	}
}

func (g *guests) navigate(to guest, pane string) {
	entries := to.who.Panes[pane]
	if entries == nil {
		return
	}
	var params workload.Values
	_ = json.Unmarshal(entries[g.random.IntN(len(entries))], &params) // the workload has checked it
	var queries []json.RawMessage
	for _, name := range g.crowd.workload.Panes[pane].Queries {
		queries = append(queries, g.crowd.workload.Queries[name])
	}
	to.params[pane] = params
	g.send(order{"do": "open", "guest": to.name, "pane": pane, "queries": queries, "params": params})
}

// act has the guests navigate and write until ctx ends, and returns when they wait for nothing.
func (g *guests) act(ctx context.Context) {
	if g.program == nil {
		return
	}
	c := g.crowd
	rate := float64(guestActsPerS * len(g.all))
	workload.Arrivals(ctx, func() float64 { return g.random.ExpFloat64() / rate }, func(time.Time) {
		actor, writes := g.all[g.random.IntN(len(g.all))], c.workload.ClientWrites
		if len(writes) == 0 || g.random.Float64() < guestNavShare {
			if pane := c.paneNames[g.random.IntN(len(c.paneNames))]; c.workload.Panes[pane].EveryS > 0 {
				g.navigate(actor, pane)
			}
			return
		}
		kind := writes[g.random.IntN(len(writes))]
		if params, has := actor.params[kind.Pane]; (has || kind.Pane == "") && !kind.InChain() {
			ops := kind.Make(g.random, time.UnixMicro(int64(c.clock.Now())), params, actor.claims)
			g.send(order{"do": "write", "guest": actor.name, "ops": ops, "expect_rejected": kind.Expect != ""})
		}
	})
	g.ask("settle")
}

// leave is for when the writes have stopped. Afterwards the histories are whole.
func (g *guests) leave() error {
	g.ask("end")
	if g.program == nil || g.err != nil {
		return g.err
	}
	return g.program.Wait()
}
