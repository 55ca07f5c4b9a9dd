package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A common view (compile/common.go) publishes the tokens that it mentions beside its rows. A mention is kept just like
// evidence: with the entry of the row whose verdict it could change, and counted while that entry is shown. So a row
// that fails only for want of a token has an entry, and is judged again when its subqueries change.
//
// A verdict stops at the first test that fails, so such a row may also fail a later test by which the view is routed. The view then
// does not hear of its changes, and its entry becomes outdated. That costs only a mention too many, as long as the entry keeps
// the cells by which it was sorted, and gives way if its row comes back to that place.

var metOutdatedEntry = threshold.NewPath("rows that come back to an outdated entry")

// mostMentions bounds the tokens that a common view may mention, and the rows that it may keep only for a mention. Beyond
// that, few users could share it, and it gives up.
const mostMentions = 512

func (p *pass) checkMentions(count int) {
	if count > or(p.env.Tuning.Gathered*4, mostMentions) {
		panic(abort{errTooBroad})
	}
}

// mention decides a Mention or a NotMention, and notes the tokens that would change the answer.
func (j *judge) mention(n *Node, c *query.Cond, cells row.Row) bool {
	const scannedPerWork = 256
	j.pass.Spend(len(j.pass.args) / scannedPerWork)
	return c.TestMention(n.Query.Table, cells, j.pass.Args, &j.tokens, func(token []byte) {
		if totals := j.pass.lists[n.list.number].totals; totals != nil && totals.mentions[string(token)] {
			return
		}
		j.pass.key = append(j.pass.key[:0], token...)
		j.mentions = append(j.mentions, j.pass.tuple(nil))
		j.pass.checkMentions(len(j.mentions))
	})
}

// counts reports whether a row is one of an aggregate's. An aggregate has no entries to keep its mentions with, so it keeps
// each until it is hydrated again. One too many only sends some user to another view.
func (k *counter) counts(cells row.Row) bool {
	v := k.stage.judge.verdict(k.node, cells)
	for _, mention := range v.evidence {
		if token := mention.KeyCells(); !k.totals.mentions[string(token)] {
			if k.totals.mentions == nil {
				k.totals.mentions = map[string]bool{}
			}
			k.totals.mentions[string(token)] = true
			k.stage.countRow(mention, 1)
			k.stage.checkMentions(len(k.totals.mentions))
		}
	}
	return v.passes
}

// isMention tells a mention from other evidence, all of which has cells.
func isMention(of rows.Row) bool { return len(of.Cells()) == 0 }

// keepMentions drops the mentions from start on, but for those from mark on.
func (j *judge) keepMentions(start, mark int) { j.mentions = slices.Delete(j.mentions, start, mark) }

// Next is compile.Common.Next for a result of that common view.
func (r *Result) Next(c *compile.Common) *compile.Common {
	if r.Fact == compile.Something {
		return c.Otherwise
	}
	return c.Next(func(token []byte) bool { return !r.Mentions.Find(0, token).IsZero() })
}
