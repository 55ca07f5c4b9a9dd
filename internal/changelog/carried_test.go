package changelog

import (
	"fmt"
	"strings"
	"testing"
)

func TestCarriersAreReadOrRefusedWithTheCause(t *testing.T) {
	for _, c := range []struct{ carriers, self, want string }{
		{"a, b.internal ,[fd00::1]", "b.internal",
			"nats://a:4222,nats://b.internal:4222,nats://[fd00::1]:4222 :4222 :6222 [a:6222 b.internal:6222 [fd00::1]:6222]"},
		{"localhost,localhost:1:2,[::1]:3:4", "[::1]:3:4", " [::1]:3 [::1]:4 "},
		{"a,b", "a", "needs three"},
		{"a,b,b", "a", "has b twice"},
		{"a,b,c:7700", "a", `write "c:7700" as HOST`},
		{"a,b,nats://c", "a", `write "nats://c" as HOST`},
		{"a,b,c", "d", "--log nats://a:4222,nats://b:4222,nats://c:4222"},
	} {
		urls, own, err := Carried(strings.Split(c.carriers, ","), c.self)
		if got := fmt.Sprintln(urls, own.Listen, own.RouteListen, own.Routes, err); !strings.Contains(got, c.want) {
			t.Errorf("%s of %s gives %swant %s", c.self, c.carriers, got, c.want)
		}
	}
}
