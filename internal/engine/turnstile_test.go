package engine

import (
	"runtime"
	"testing"
	"time"
)

func TestOnlyAWorkerWithAnotherBehindItMeetsAJam(t *testing.T) {
	var gate turnstile
	var mu spinLock
	if gate.pass(&mu) {
		t.Error("a free lock is jammed")
	}
	const workers = 3
	jams := make(chan bool, workers)
	for range workers {
		go func() {
			defer mu.Unlock()
			jams <- gate.pass(&mu)
		}()
	}
	for gate.queued.Load() < workers {
		runtime.Gosched()
	}
	mu.Unlock()
	if got := [...]bool{<-jams, <-jams, <-jams}; got != [...]bool{true, true, false} {
		t.Errorf("in turn they found %v, and the last must go on", got)
	}
}

func TestAJamBoundsTheWorkersForAMoment(t *testing.T) {
	var gate turnstile
	const now, workers = time.Second, 8
	awake := workers
	for gate.sendsAway(now, awake, true) {
		awake--
	}
	if awake != fewestForLoads {
		t.Errorf("%d stayed awake for loads", awake)
	}
	for gate.sendsAway(now, awake, false) {
		awake--
	}
	if during, after := gate.admits(now, workers), gate.admits(now+boundFor, workers); awake != fewestWorkers || during != awake || after != workers {
		t.Errorf("%d stayed awake; %d may be, and later %d", awake, during, after)
	}
}
