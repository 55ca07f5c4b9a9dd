//go:build knownbugs

package store

import (
	"sync"
	"testing"
	"time"
)

func TestAHelperTakesOverTheRunOfASlowSource(t *testing.T) {
	source, _ := openLoaded(t, newWorld(2), testTuning(), 1000)
	helper, joiner := reopened(t, t.TempDir()), reopened(t, t.TempDir())
	must(t, helper.Fetch(connectTo(t, source, func([]byte) {}), nil, acceptAny))
	asked, goOn := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	slow := time.AfterFunc(10*time.Second, func() { close(goOn) })
	second := connectTo(t, helper, func([]byte) { <-asked })
	joiner.smallRun = 1
	must(t, joiner.Fetch(connectTo(t, source, func([]byte) { ask(); <-goOn }),
		[]func() (Peer, error){func() (Peer, error) { return second, nil }}, acceptAny))
	if !slow.Stop() {
		t.Error("the fetch waited for its slow source beside an idle helper")
	}
}
