package run

import (
	"errors"
	"log"
	"strings"
	"testing"
)

func TestAPanicThatNoChecksumExplainsIsLoggedWithItsStack(t *testing.T) {
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	err := Guard(func() error { return errors.New([]string{}[logged.Len()]) })
	if !errors.Is(err, ErrDamaged) || !strings.Contains(logged.String(), t.Name()) {
		t.Errorf("it gave %v, and logged %q", err, logged.String())
	}
}
