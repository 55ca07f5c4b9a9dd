package load

import (
	"context"
	"errors"
	"math"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// HotMark is the message by which the lab's slot knows the commits of a script with every_s.
const HotMark = "hot"

// MarkSQL returns a statement that puts a mark in its transaction.
func MarkSQL(mark string) string {
	return "SELECT pg_logical_emit_message(true, 'levada-lab', '" + mark + "')"
}

const (
	writesForConnection = 40 // a second, so that each may take 25 ms before any waits
	leastConnections    = 8
	mostConnections     = 128
)

// Writers is the work of a process that makes direct writes.
func Writers(ctx context.Context, link *part.Link, share *part.Assignment) (*measure.Tally, error) {
	plan, tally := share.Plan, measure.NewTally()
	w, err := plan.Workload()
	if err != nil {
		return nil, err
	}
	go link.Report(ctx, part.Self(measure.Writers, share.Index), nil)
	rates := map[string]float64{}
	for script, rate := range plan.DirectRates {
		if rate > 0 || share.Index == 0 {
			rates[script] = rate / float64(share.Of)
		}
	}
	link.Tell(part.News{Loaded: true})
	schedule, err := part.Await(ctx, link.Schedule)
	if err != nil {
		return nil, err
	}
	connections := int(math.Ceil(plan.DirectPerS() / float64(share.Of) / writesForConnection))
	w.RunDirect(link.Load(ctx, schedule), plan.Upstream, workload.Traffic{
		PerS: rates, Connections: min(mostConnections, max(leastConnections, connections)),
		Seed: plan.Draws + uint64(share.Index)<<32, Mark: MarkSQL(HotMark),
		Done: func(o workload.Outcome) {
			if failure, ok := errors.AsType[*pgconn.PgError](o.Err); ok {
				tally.Event("%s failed: %s", o.Write.Script, failure.Message)
			} else if o.Err != nil {
				tally.Event("%s failed: %s", o.Write.Script, describe(o.Err))
			} else {
				tally.Add(measure.DirectWrites, link.Clock.Now(), 1)
				tally.Waited(measure.DirectWrite, link.Clock.At(o.Due), link.Clock.Now())
			}
		},
	})
	link.Tell(part.News{Quiet: true})
	return tally, context.Cause(ctx)
}
