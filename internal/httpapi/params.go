package httpapi

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"mime"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// The options in a URL. Each begins with an underscore, to keep it apart from a query's params.
const (
	positionOption, liveOption             = "_position", "_live"
	limitOption, orderOption, filterOption = "_limit", "_order", "_filter"
	afterOption                            = "_after"
)

// options are what is left of a URL's query. The first mistake is kept.
type options struct {
	left url.Values
	err  error
}

func (q *request) options() *options {
	left, err := url.ParseQuery(q.URL.RawQuery)
	if err != nil {
		err = badRequest("the URL's query cannot be read (%v): encode each value, as curl's --data-urlencode does", err)
	}
	return &options{left, err}
}

func (o *options) clone() *options { return &options{maps.Clone(o.left), o.err} }

func (o *options) fail(format string, args ...any) {
	if o.err == nil {
		o.err = badRequest(format, args...)
	}
}

func (o *options) all(name string) []string {
	defer delete(o.left, name)
	return o.left[name]
}

func (o *options) one(name string) string {
	values := o.all(name)
	if len(values) > 1 {
		o.fail("give %.60s only once", name)
	} else if len(values) == 1 {
		return values[0]
	}
	return ""
}

func (o *options) number(name, text string, least int) int {
	n, err := strconv.Atoi(strings.TrimSpace(text))
	if text != "" && (err != nil || n < least) {
		o.fail("%s must be a whole number from %d on", name, least)
	}
	return n
}

func (o *options) flag(name string) bool {
	given := o.left.Has(name)
	text := o.one(name)
	on, err := strconv.ParseBool(text)
	if text != "" && err != nil {
		o.fail("%s must be true or false", name)
	}
	return on || given && text == ""
}

// prefersEvents reports whether the header Accept names events, and ranks them above JSON. A generated client lists
// every type that an answer can have, and then reads to the end.
func prefersEvents(accept []string) bool {
	weights := map[string]float64{}
	for choice := range strings.SplitSeq(strings.Join(accept, ","), ",") {
		if name, params, err := mime.ParseMediaType(choice); err == nil {
			weights[name], _ = strconv.ParseFloat(cmp.Or(params["q"], "1"), 64) // 0 if it is no number
		}
	}
	return weights["text/event-stream"] > weights["application/json"]
}

// done refuses whatever nobody has taken.
func (o *options) done() error {
	for _, name := range slices.Sorted(maps.Keys(o.left)) {
		o.fail("this request takes no %.60q", name)
	}
	return o.err
}

// instance is the query that a request asks for.
type instance struct {
	text   []byte
	params query.Values
	// For a paged query: how it was made, and the rows of a full page.
	declaration []byte
	call        declare.Call
	pageRows    int
}

// instanceOf takes the params from the URL, by their types, and from the body.
func (s *Server) instanceOf(q *request, o *options) (in instance, err error) {
	declared, _, err := s.declarations()
	if err != nil {
		return in, err
	}
	name := q.PathValue("name")
	signature, err := declared.Signature(name)
	if errors.Is(err, declare.ErrUndeclared) {
		return in, protocol.Errorf(protocol.Undeclared, "no query is declared as %.60q: check the name, or run levada apply", name)
	} else if errors.Is(err, row.ErrMigrating) {
		return in, protocol.Errorf(protocol.Migrating, "%v", err)
	} else if err != nil {
		return in, protocol.Errorf(protocol.BadQuery, "the declaration does not fit the tables: %v", err)
	}
	err = s.decodeBody(q, protocol.MaxMessageBytes, func(body json.RawMessage) (err error) {
		if in, err = o.clone().instantiate(signature, body); err == nil {
			return nil
		}
		for former := range declared.Former(name) { // an older caller may have other params, or a higher limit
			if kept, refusal := o.clone().instantiate(former, body); refusal == nil {
				in = kept
				return nil
			}
		}
		return err
	})
	return in, err
}

func (o *options) instantiate(signature *declare.Signature, body json.RawMessage) (in instance, err error) {
	call := declare.Call{Params: query.Values{}}
	if body != nil && (json.Unmarshal(body, &call.Params) != nil || call.Params == nil) {
		return in, badRequest("the body must be an object of the query's params")
	}
	for _, p := range signature.Params {
		if o.left.Has(p.Name) && call.Params[p.Name] != nil {
			o.fail("give %s in the URL or in the body, and not in both", p.Name)
		} else if o.left.Has(p.Name) {
			call.Params[p.Name] = o.param(p)
		}
	}
	o.choose(&call)
	for name := range o.left { // so that Instantiate says which there are
		call.Params[name] = json.RawMessage("null")
	}
	if in.text, in.params, err = declare.Instantiate(signature.Text, call); err != nil {
		o.fail("%v", err)
	} else if signature.Paged {
		in.declaration, in.call, in.pageRows = signature.Text, call, int(cmp.Or(call.Limit, signature.Limit))
	}
	return in, o.done()
}

func (o *options) choose(call *declare.Call) {
	call.Limit = int64(o.number(limitOption, o.one(limitOption), 1))
	call.Order = o.number(orderOption, o.one(orderOption), 0)
	for _, text := range o.all(filterOption) {
		call.Filters = append(call.Filters, o.number(filterOption, text, 1))
	}
	if cursor := o.one(afterOption); cursor != "" {
		text, err := base64.RawURLEncoding.DecodeString(cursor)
		if err != nil || json.Unmarshal(text, &call.After) != nil {
			o.fail(`%s takes the "next" of the page before`, afterOption)
		}
	}
}

// param makes JSON of a param in a URL, where a list is given as the same name several times.
func (o *options) param(p declare.Param) json.RawMessage {
	elem := p.Type
	if elem.Kind == row.Array {
		elem = elem.Elem
	} else if !p.List {
		return o.literal(elem, p.Name, o.one(p.Name))
	}
	var items []json.RawMessage
	for _, text := range o.all(p.Name) {
		items = append(items, o.literal(elem, p.Name, text))
	}
	list, _ := json.Marshal(items) // each is JSON
	return list
}

// literal leaves it to the query to judge a value, which takes a string for nearly every type.
func (o *options) literal(t *row.Type, name, text string) json.RawMessage {
	if strings.ToValidUTF8(text, "") != text {
		o.fail("%s is not UTF-8", name)
	}
	switch {
	case t.Kind == row.Bool:
		if value, err := strconv.ParseBool(strings.TrimSpace(text)); err == nil {
			return strconv.AppendBool(nil, value)
		}
	case t.Kind == row.JSON || t.Name == row.Scalar.Name:
		if json.Valid([]byte(text)) {
			return json.RawMessage(text)
		}
	case t.Kind == row.Timestamp && strings.Contains(text, "T"): // the + of an offset that was not encoded
		text = strings.ReplaceAll(strings.TrimSpace(text), " ", "+")
	}
	quoted, _ := json.Marshal(text) // a string always can be
	return quoted
}
