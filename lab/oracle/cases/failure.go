package cases

import "fmt"

// Failure is a broken promise. Two failures of one Kind are taken for the same bug while a case shrinks.
type Failure struct {
	Kind   string
	Detail string
}

// Fail unwinds to Run, from however deep in the engine's callbacks.
func Fail(kind, format string, args ...any) { panic(&Failure{kind, fmt.Sprintf(format, args...)}) }

func Must(err error) {
	if err != nil {
		Fail("error", "%v", err)
	}
}

func (f *Failure) Error() string { return f.Kind + ": " + f.Detail }
