package httpapi

import "testing"

func TestOnlyACallerThatPrefersEventsGetsThemUnasked(t *testing.T) {
	for accept, want := range map[string]bool{
		"": false, "*/*": false, "text/event-stream": true, "Text/Event-Stream, */*": true,
		"application/json, text/event-stream": false, "text/event-stream;q=0": false,
		"application/json; q=0.5, text/event-stream": true,
	} {
		if prefersEvents([]string{accept}) != want {
			t.Errorf("%q gets events: %v", accept, !want)
		}
	}
}
