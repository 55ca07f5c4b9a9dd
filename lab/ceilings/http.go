//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

const (
	httpClients, httpCallers = 2000, 8
	largeAnswer              = 10_000
)

var plain = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * httpClients}}

// overHTTP measures what a node spends on clients that have no socket.
func overHTTP(s *stack) {
	s.seed()
	s.sql(fmt.Sprintf("update item set tenant = 0 where id %% %d = 0", *rowCount/largeAnswer))
	s.config["rules"].(object)["item"].(object)["read"] = true
	s.config["queries"].(object)["all"] = json.RawMessage(latestOf("item", largeAnswer))
	s.logServer()
	s.tailer()
	for i, name := range []string{"a", "b"} { // a first start leaves a heap that then shrinks
		s.clusterNode(name, 10+2*i).awaitReady().stop()
	}
	for _, way := range []string{"socket", "stream", "poll", "stream passed on", "poll passed on", "events"} {
		nodes := []*process{s.clusterNode("a", 10).awaitReady(), s.clusterNode("b", 12).awaitReady()}
		followBy(s, way, nodes)
		nodes[0].stop()
		nodes[1].stop()
	}
	node := s.clusterNode("a", 10).awaitReady()
	for _, read := range []struct{ tenant, limit int }{{1, 1}, {1, listLimit}, {0, largeAnswer}} {
		want := scalar[int](s, fmt.Sprintf("select least(count(*), %d) from item where tenant = %d", read.limit, read.tenant))
		bySocket := spent(node, func(user int) {
			c := dial(node, user)
			defer c.Close()
			expect(len(must(must(c.Open(latestOf("item", read.limit), client.Values{"t": read.tenant})).Complete(ctx)).Rows) == want)
		})
		node.profile(fmt.Sprint("read", read.limit), *seconds/2)
		byHTTP := spent(node, func(user int) {
			answer := call(node, user, "GET", fmt.Sprintf("/query/all?t=%d&_limit=%d", read.tenant, read.limit), "")
			expect(bytes.Count(answer, []byte(`"tenant"`)) == want)
		})
		fmt.Printf("a read of %d rows: by HTTP %s; by a new socket %s\n", want, byHTTP, bySocket)
	}
	fmt.Println("a write by HTTP:", spent(node, func(user int) {
		user = 1 + user%500
		call(node, user, "POST", "/write", fmt.Sprintf(`{"ops": [{"insert": "probe", "row": {"id": %d, "tenant": %d, "n": 0}}]}`, lastUser.Add(1), user))
	}))
}

func expect(holds bool) {
	if !holds {
		panic("an answer differs from SQL")
	}
}

var lastUser atomic.Int64

// spent repeats a request from several callers, each time as a new user, and says what one costs the node.
func spent(node *process, request func(user int)) string {
	w, before, end := new(waits), node.cpu(), time.Now().Add(time.Duration(*seconds)*time.Second/2)
	parallel(httpCallers, func(int) {
		for began := time.Now(); began.Before(end); began = time.Now() {
			request(int(lastUser.Add(1)) + tenants)
			w.add(time.Since(began))
		}
	})
	return fmt.Sprintf("%.2f ms of a core, %v", (node.cpu()-before)*1000/float64(len(w.all)), w)
}

func ask(ctx context.Context, node *process, user int, method, path, body string) (*http.Response, error) {
	request := must(http.NewRequestWithContext(ctx, method, "http://"+addr(node.port)+path, strings.NewReader(body)))
	if user > 0 {
		request.Header.Set("Authorization", "Bearer "+tokenOf(user))
	}
	return plain.Do(request)
}

func call(node *process, user int, method, path, body string) []byte {
	response := must(ask(ctx, node, user, method, path, body))
	defer response.Body.Close()
	answer := must(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK {
		panic(string(answer))
	}
	return answer
}

// followBy has each client follow a list of its own, one row of which changes each second.
func followBy(s *stack, way string, nodes []*process) {
	total := func(of func(*process) float64) float64 { return of(nodes[0]) + of(nodes[1]) }
	live := func(p *process) float64 {
		heap := get(p.port+1, "/debug/pprof/heap?gc=1&debug=1")
		return numberAfter(heap, "# HeapAlloc") + numberAfter(heap, "# Stack ")
	}
	time.Sleep(3 * time.Second) // for the nodes to hear of each other
	following, stop := context.WithCancel(ctx)
	defer plain.CloseIdleConnections()
	defer stop()
	var patches atomic.Int64
	before := total(live)
	for user := 1; user <= httpClients; user++ {
		go follow(following, way, nodes, user, func() { patches.Add(1) })
		until(func() bool { return int(patches.Load()) > user-50 })
	}
	until(func() bool { return patches.Load() >= httpClients })
	time.Sleep(2 * time.Second)
	cpu, first, turn := total((*process).cpu), patches.Load(), 0
	end := repeat(20*time.Millisecond, func() {
		turn++
		s.sql(fmt.Sprintf("update item set state = state + 1 where id between 1 and %d and id %% 50 = %d", httpClients, turn%50))
	})
	time.Sleep(time.Duration(*seconds) * time.Second)
	end()
	fmt.Printf("%-16s %.0f µs of a core for each patch, %.0f KB of heap and stacks for each client\n", way,
		(total((*process).cpu)-cpu)*1e6/float64(patches.Load()-first), (total(live)-before)/httpClients/1000)
}

// follow counts patches, and does nothing else, until its context ends.
func follow(ctx context.Context, way string, nodes []*process, user int, patched func()) {
	hello := ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame(must(protocol.Marshal(&protocol.Hello{
		Protocol: protocol.Version, Token: tokenOf(user),
		Queries: []protocol.Query{{ID: 1, Query: []byte(listOf("item")), Params: map[string]json.RawMessage{"t": fmt.Append(nil, user)}}},
	})))))
	var frames io.Reader
	switch verb, passedOn := strings.CutSuffix(way, " passed on"); verb {
	case "events":
		for lines := bufio.NewScanner(must(ask(ctx, nodes[0], user, "GET", fmt.Sprint("/query/item?_live&t=", user), "")).Body); lines.Scan(); {
			if strings.HasPrefix(lines.Text(), "data:") {
				patched()
			}
		}
		return
	case "socket":
		conn, _, _, err := ws.Dial(ctx, "ws://"+addr(nodes[0].port)+"/sync")
		check(err)
		context.AfterFunc(ctx, func() { conn.Close() })
		must(conn.Write(hello))
		frames = conn
	default:
		id := strings.TrimPrefix(string(call(nodes[0], 0, "POST", "/sync", "open\n")), "levada ")
		call(nodes[0], 0, "POST", "/sync", "send "+id+" 0\n"+string(hello))
		frames = receive(ctx, nodes[map[bool]int{true: 1}[passedOn]], verb+" "+id)
	}
	for header, err := ws.ReadHeader(frames); err == nil; header, err = ws.ReadHeader(frames) {
		if _, _ = io.CopyN(io.Discard, frames, header.Length); header.OpCode == ws.OpBinary {
			patched()
		}
	}
}

// receive returns the bytes of a tunnel.
func receive(ctx context.Context, node *process, request string) io.Reader {
	all, into := io.Pipe()
	go func() {
		defer into.Close()
		for at := int64(0); ; {
			response, err := ask(ctx, node, 0, "POST", "/sync", fmt.Sprintln(request, at))
			if err != nil || response.StatusCode != http.StatusOK {
				return
			}
			_, _ = io.CopyN(io.Discard, response.Body, 1)
			n, _ := io.Copy(into, response.Body)
			at += n
			response.Body.Close()
		}
	}()
	return all
}
