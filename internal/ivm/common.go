package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A common view (query/common.go) publishes the users whom it mentions beside its rows. A mention is kept just like
// evidence: with the entry of the row whose verdict it could change, and counted while that entry is shown. So a row
// that fails only for want of the right user has an entry, and is judged again when its subqueries change.

// mostMentions bounds the users that a common view may mention, and the rows that it may keep only for a mention. Beyond
// that, few users could share it, and it gives up.
const mostMentions = 512

func (r *run) checkMentions(count int) {
	if count > or(r.env.Tuning.Gathered*4, mostMentions) {
		panic(abort{errTooBroad})
	}
}

// mention notes the user for whom a Mention would be true of a row.
func (r *run) mention(n *Node, c *query.Cond, cells row.Row) {
	if value := cells.Cell(c.Column); value != nil {
		r.key = n.Query.Table.Type(c.Column).AppendJoinKey(r.key[:0], value)
		r.mentions = append(r.mentions, r.tuple(nil))
		r.checkMentions(len(r.mentions))
	}
}

// isMention tells a mention from a row. No query reads the table that tuples claim to be of.
func isMention(of rows.Row) bool { return of.Table() == row.LedgerTable }

// keepMentions drops the mentions from start on, but for those from mark on.
func (r *run) keepMentions(start, mark int) { r.mentions = slices.Delete(r.mentions, start, mark) }

// Mentioned reports whether a common view's result may be wrong for a user, who is given as query.Common.User.
func (r *Result) Mentioned(user []byte) bool {
	return r.Fact == query.Holds || !r.Mentions.Find(0, user).IsZero()
}
