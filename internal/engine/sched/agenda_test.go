package sched

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAnAgendaAlwaysHasItsLeastKeyFirst(t *testing.T) {
	for seed := range uint64(50) {
		random, keys := rand.New(rand.NewPCG(seed, 0)), map[int]time.Duration{}
		var a agenda[int]
		a.lanes[0].shifted, a.lanes[1].shifted = laneNumbers-100, ^uint32(100) // so that both counts wrap around
		places := make([]int32, 1+random.IntN(100))
		for now := range time.Duration(2000) {
			switch i := random.IntN(len(places)); random.IntN(5) {
			case 0:
				a.remove(&places[i])
				delete(keys, i)
			case 1:
				if first := a.first; a.count > 0 {
					a.remove(first.place)
					delete(keys, first.value)
				}
			default:
				keys[i] = now/4 + time.Duration(random.IntN(8)/7*(random.IntN(40)-20))
				a.set(&places[i], keys[i], i, random.Int32N(3)-1)
			}
			a.soon()
			if a.count != len(keys) || a.count > 0 && (a.first.place != &places[a.first.value] ||
				a.first.key != keys[a.first.value] || a.first.key != slices.Min(slices.Collect(maps.Values(keys)))) {
				t.Fatalf("seed %d: the first of %d is %+v, among %v", seed, a.count, a.first, keys)
			}
		}
	}
}

func TestAlarmsThatAreSetInOrderRingInThatOrderAndUseNoHeap(t *testing.T) {
	var a Alarms[int]
	alarms := make([]Alarm, 1000)
	round := func() {
		for i := range alarms {
			a.Set(&alarms[i], time.Duration(i/100), i)
		}
		for i := range alarms {
			if rung, _ := a.Ring(time.Second); rung != i || cap(a.agenda.heap) > 0 {
				t.Fatalf("alarm %d rang in the place of %d, with a heap for %d", rung, i, cap(a.agenda.heap))
			}
		}
	}
	if allocations := testing.AllocsPerRun(10, round); allocations > 0 {
		t.Errorf("a round of alarms made %v allocations", allocations)
	}
}
