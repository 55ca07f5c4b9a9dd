package core

import (
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// A real id is lost while the ledger was last heard to be short of the write that inserted its row. Postgres would hold a write
// with that id by its basis, unless the ledger's rows were put back without the fence's. A restore can be undone, so each hello
// asks again.

// ledgerID names a write in the ledger.
type ledgerID struct {
	Client string `json:"client"`
	Write  uint64 `json:"write"`
}

// ledgerIDs has the latest of some writes for each client id, newest client first.
type ledgerIDs []ledgerID

func (ids ledgerIDs) find(client string) int {
	return slices.IndexFunc(ids, func(id ledgerID) bool { return id.Client == client })
}

func (ids ledgerIDs) with(id ledgerID) ledgerIDs {
	if i := ids.find(id.Client); i >= 0 {
		ids[i].Write = max(ids[i].Write, id.Write)
	} else if id.Client != "" {
		return slices.Insert(ids, 0, id)
	}
	return ids
}

func (ids ledgerIDs) clients() (clients []string) {
	for _, id := range ids {
		clients = append(clients, id.Client)
	}
	return clients
}

// hearOfLoss notes that the ledger lacks a client's writes from one on.
func (ws *writes) hearOfLoss(client string, lostFrom uint64) {
	if lostFrom > 0 && len(ws.madeIDs) > 0 {
		ws.former = ws.former.with(ledgerID{client, lostFrom - 1})
		ws.former = ws.former[:min(len(ws.former), protocol.MaxFormer)]
	}
}

// hearOfFormer takes a welcome's word on how far the ledger has come under former ids.
func (ws *writes) hearOfFormer(last map[string]uint64) {
	for i, id := range ws.former {
		if reached, listed := last[id.Client]; listed {
			ws.former[i].Write = reached
		}
	}
}

func (ws *writes) usesLostID(w *pendingWrite) bool {
	return slices.ContainsFunc(w.Inserts, func(insert ledgerID) bool {
		i := ws.former.find(insert.Client)
		return i >= 0 && insert.Write > ws.former[i].Write
	})
}
