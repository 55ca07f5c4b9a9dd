package fetch

import (
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func TestATransferTakesWhatIsToSpare(t *testing.T) {
	const plenty = 10_000
	for name, c := range map[string]struct {
		disk, link  float64 // MiB a second, as are the bounds of the mean rate
		fullCores   bool
		least, most float64
	}{
		"plenty":     {plenty, plenty, false, 1000, plenty},
		"slow disk":  {125, plenty, false, 50, 65},
		"slow link":  {plenty, 600, false, 400, 600},
		"full cores": {plenty, plenty, true, 100, 100},
	} {
		const rounds = 100
		limit, mean := rate.Limit(usualRate), 0.0
		for range rounds {
			mib := min(float64(limit)/(1<<20), c.disk, c.link)
			r := round{bytes: int(mib * (1 << 20)), took: time.Second, reading: time.Duration(mib / c.disk * float64(time.Second))}
			if r.after.Cores = c.fullCores; mib == c.link {
				r.after.LinkWaits++
			}
			limit, mean = r.nextRate(limit), mean+mib/rounds
		}
		if mean < c.least || mean > c.most {
			t.Errorf("%s: %.0f MiB a second", name, mean)
		}
	}
}
