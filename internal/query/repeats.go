package query

import (
	"encoding/json"

	"github.com/levada-sync/levada/internal/row"
)

// An app's rules repeat each other. The rule for comments is usually "its issue exists, and passes the rule for issues",
// with all of that rule written out again. Such a repeat is parsed into the very same condTemplate, and is bound only once for
// all the queries of one message.

// ruleParts has the conditions of an app's rules that have been parsed, other than single tests.
type ruleParts map[rulePart]*condTemplate

// rulePart is everything that parsing a condition of a rule depends on.
type rulePart struct {
	table            *row.Table
	negated, denying bool
	text             string
}

// intern returns the earlier condition with the same source, if there is one. It fills in the key's text.
func (parts ruleParts) intern(c *condTemplate, tree any, key rulePart) *condTemplate {
	if _, isObject := tree.(map[string]any); parts == nil || !isObject {
		return c
	}
	text, err := json.Marshal(tree)
	if err != nil {
		return c
	}
	key.text = string(text)
	if earlier := parts[key]; earlier != nil {
		earlier.repeated = true
		return earlier
	}
	parts[key] = c
	return c
}

// boundPart is a repeated condition for one user, with what binding it has counted.
type boundPart struct {
	cond            *Cond
	unusable, bytes int
}

// cond binds a condition, or finds it bound.
func (b *binder) cond(t *condTemplate) *Cond {
	if !t.repeated || b.repeats == nil {
		return b.newCond(t)
	}
	if part, ok := b.repeats[t]; ok && b.operands.bytes+part.bytes <= maxOperandBytes {
		b.unusable, b.operands.bytes = b.unusable+part.unusable, b.operands.bytes+part.bytes
		return part.cond
	}
	unusable, bytes := b.unusable, b.operands.bytes
	c := b.newCond(t)
	if b.err == nil {
		b.repeats[t] = boundPart{c, b.unusable - unusable, b.operands.bytes - bytes}
	}
	return c
}
