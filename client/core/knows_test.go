package core

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

func TestAnAnswerThatLacksAKnownColumnHasNoRowsAndIsNeverComplete(t *testing.T) {
	h := liveHarness(t)
	id := h.open(allNotes)
	h.SetKnows(id, &replica.Knows{Columns: []replica.KnownColumn{{Name: "id"}, {Name: "body", Null: true}}})
	h.take()
	h.shows(id, "partial")

	migrate := func(name, from, to string) {
		h.say(&protocol.Schema{ID: name, Schema: []byte(strings.Replace(testSchema, from, to, 1))})
		h.patch(protocol.Patch{Queries: complete(id)}, nil)
	}
	migrate("backfilling", `"key"`, `"lacks": {"body": {"passing": true}}, "key"`)
	if h.shows(id, "refused"); h.results[id].Reason.Code != protocol.Migrating || h.Status().Outdated != nil {
		t.Errorf("during a backfill, the reason is %v, and outdated is %v", h.results[id].Reason, h.Status().Outdated)
	}
	migrate("dropped", "", "")
	if h.shows(id, "refused"); h.results[id].Reason.Code != protocol.OldSchema || h.Status().Outdated == nil {
		t.Errorf("after a drop, the reason is %v, and outdated is %v", h.results[id].Reason, h.Status().Outdated)
	}
	migrate("renamed", `"name": "text", "type"`, `"name": "text", "formerly": ["body"], "type"`)
	if h.shows(id, "complete 1:a 2:b"); h.Status().Outdated != nil {
		t.Errorf("the app is still outdated: %v", h.Status().Outdated)
	}
	h.shows(1, "complete 1:a 2:b")
}

func TestAQueryIsOpenedAnewWhenItsParamsTypeChanges(t *testing.T) {
	h := liveHarness(t)
	id, _ := h.Open([]byte(`{"from": "note", "where": ["text", "=", {"param": "p"}]}`), replica.Values{"p": []byte("5")})
	h.SetKnows(id, &replica.Knows{Params: map[string]string{"p": "int8"}})
	h.take()
	h.sentText(`"params":{"p":"5"}`)
	h.patch(protocol.Patch{Queries: complete(id)}, nil)
	h.say(&protocol.Schema{ID: "int", Schema: []byte(strings.Replace(testSchema, `"text", "name": "text"`, `"int", "name": "int8"`, 1))})
	h.patch(protocol.Patch{}, nil)
	h.sentText(`{"ids":[2]}`)
	h.sentText(`"params":{"p":5}`)
	h.shows(id, "partial")
	h.patch(protocol.Patch{Queries: complete(id + 1)}, nil)
	h.shows(id, "complete")
}
