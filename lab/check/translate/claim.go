package translate

import (
	"encoding/json"
	"regexp"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// findClaim follows a name such as "app_metadata.org" into nested claims, by the longest name at each level.
func findClaim(claims map[string]json.RawMessage, name string) json.RawMessage {
	parts := strings.Split(name, ".")
	for n := len(parts); n > 0; n-- {
		if value, ok := claims[strings.Join(parts[:n], ".")]; ok && n == len(parts) {
			return value
		} else if ok {
			var inner map[string]json.RawMessage
			_ = json.Unmarshal(value, &inner) // anything but an object has no claims
			return findClaim(inner, strings.Join(parts[n:], "."))
		}
	}
	return nil
}

var trailingZero = regexp.MustCompile(`\.\d*0$`)

// usable returns a claim, or an element of one, if it is a value of the type. Otherwise it counts the claim as
// unusable, and returns NULL.
func (x *Translation) usable(t *pgdata.Type, name string, claim json.RawMessage) json.RawMessage {
	var value any
	_ = json.Unmarshal(claim, &value) // a missing claim leaves nil
	spelling, fits := string(claim), false
	switch value := value.(type) {
	case string:
		spelling, fits = value, t.Kind != "bool"
	case bool:
		fits = t.Kind == "bool"
	case float64:
		fits = t.Kind == "int" || t.Kind == "float" || t.Kind == "numeric"
	}
	if fits {
		text, err := t.LiteralText(claim)
		if err == nil && (name != "sub" || *text == spelling && !(t.Kind == "numeric" && trailingZero.MatchString(*text))) {
			return claim
		}
	}
	x.unusable++
	return nil
}

// claimTest compares a claim with constants, in the type that those have.
func (x *Translation) claimTest(c *condition) string {
	t := &pgdata.Type{Kind: "numeric", Name: "numeric", SQL: "numeric"}
	switch strings.TrimLeft(string(c.value), "[ \t\r\n")[0] {
	case '"':
		t = patternType
	case 't', 'f':
		t = &pgdata.Type{Kind: "bool", Name: "bool", SQL: "bool"}
	}
	if c.operator == "contains" {
		value, _ := x.value(t, c.value)
		return value + " = ANY (" + x.list(t, c.claim) + ")"
	}
	claim, _ := x.value(t, c.claim)
	o := operand{Column: &pgdata.Column{Type: t}, plain: claim, ordered: claim}
	if t.Kind == "text" {
		o.ordered += ` COLLATE "C"`
	}
	return x.test(c, o)
}
