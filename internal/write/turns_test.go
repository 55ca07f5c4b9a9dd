package write

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestUsersWhoHaveHadMuchTimeLeavePlacesToTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlaces(8)
		ctx, stop := context.WithCancel(t.Context())
		for i := range 40 {
			go func() {
				for ctx.Err() == nil {
					if leave, err := p.take(ctx, fmt.Sprint("flood", i%10), false); err == nil {
						time.Sleep(3 * time.Second)
						leave()
					}
				}
			}()
		}
		time.Sleep(time.Minute)
		for range 100 {
			began := time.Now()
			leave, _ := p.take(ctx, "honest", false)
			if waited := time.Since(began); waited > 0 {
				t.Errorf("an honest write waited for %v", waited)
			}
			leave()
			time.Sleep(100 * time.Millisecond)
		}
		stop()
		time.Sleep(3 * time.Second)
	})
}
