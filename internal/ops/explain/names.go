package explain

import (
	"errors"
	"fmt"
	"strings"

	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/declare"
)

// Declarations returns the declared queries that a form was compiled from. A gate has none, since it serves many.
func Declarations(declared *declare.Set, form compile.Form) []string {
	if form.Of == nil || form.Kind == compile.AnyRow || form.Kind == compile.ValueSet {
		return nil
	}
	return withParams(declared, declared.NamesOf(form.Of.Text))
}

// withParams writes each declaration as in "issues(project, words?)".
func withParams(declared *declare.Set, names []string) []string {
	for i, name := range names {
		signature, err := declared.Signature(name)
		if err != nil || len(signature.Params) == 0 {
			continue
		}
		var params []string
		for _, p := range signature.Params {
			if params = append(params, p.Name); !p.Required {
				params[len(params)-1] += "?"
			}
		}
		names[i] = name + "(" + strings.Join(params, ", ") + ")"
	}
	return names
}

// resolve gives a question the query of its Name, if that is declared.
func (q *Question) resolve(declared *declare.Set) error {
	signature, err := declared.Signature(q.Name)
	switch undeclared := errors.Is(err, declare.ErrUndeclared); {
	case undeclared && q.Query != nil:
		return nil
	case undeclared:
		return fmt.Errorf("no query is declared as %.60q: give a query's JSON, or one of: %s", q.Name, strings.Join(declared.Names(), ", "))
	case err == nil:
		q.Query, q.Params, err = declare.Instantiate(signature.Text, declare.Call{Params: q.Params})
	}
	return err
}
