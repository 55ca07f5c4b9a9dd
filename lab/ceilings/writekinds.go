//go:build linux

package main

import (
	"encoding/json"
	"fmt"

	"github.com/levada-sync/levada/client"
)

// writeKind is what each write of the measure does. A user's nth write gives n the value -n, so an updated item is in no list.
type writeKind struct {
	table, ddl, rule string
	floor            string // the same change, for pgbench
	wrong            string // counts the users of "made (tenant, writes)" whose rows are not as their writes leave them

	made []int // writes, by user. Only one goroutine at a time writes for a user.
}

const (
	updateItem = "update item set n = :n where id = :id and tenant = :id"
	wrongItems = "select count(*) from made where writes > 0 and -writes <> (select n from item where id = made.tenant)"
)

var writeKinds = map[string]*writeKind{
	"cell": {table: "item", floor: updateItem, wrong: wrongItems},
	"subquery": {
		table: "item", wrong: wrongItems,
		floor: updateItem + " and exists (select from member m where m.tenant = item.tenant and person = :id)",
		ddl: fmt.Sprintf(`create table member (tenant int, person int, primary key (tenant, person));
			insert into member select g, g from generate_series(0, %d) g; analyze member`, tenants),
		rule: `{"exists": {"from": "member", "on": {"tenant": "tenant"}, "where": ["person", "=", {"auth": "sub"}]}}`,
	},
	"trigger": {
		table: "item", floor: updateItem, wrong: wrongItems,
		ddl: `create function touch() returns trigger language plpgsql as 'begin new.state := old.state + 1; return new; end';
			create trigger touch before update on item for each row execute function touch()`,
	},
	"serial": {
		table: "entry", ddl: "create table entry (id bigserial primary key, tenant int not null, n bigint not null)",
		floor: "insert into entry (tenant, n) values (:id, :n) returning id",
		wrong: `select count(*) from made left join (select tenant, array_agg(-n order by id) got from entry group by 1) e using (tenant)
			where coalesce(got, '{}') <> array(select generate_series(1, writes::bigint))`,
	},
	"hot": {
		table: "hot", rule: "true", floor: "update hot set n = :n where id = 1",
		ddl:   "create table hot (id bigint primary key, tenant int not null, n bigint not null); insert into hot values (1, 1, 0)",
		wrong: "select count(*) from hot where -n not in (select writes from made)",
	},
}

func (s *stack) prepareWrites() *writeKind {
	k := writeKinds[*kindName]
	k.made = make([]int, *writers+2)
	if k.ddl != "" {
		s.sql(k.ddl)
	}
	if s.syncTable(k.table); k.rule != "" {
		s.config["rules"].(object)[k.table].(object)["write"] = json.RawMessage(k.rule)
	}
	if *kindName == "subquery" {
		s.config["tables"].(object)["member"] = object{}
	}
	return k
}

// rowOf returns the id of the row that a user changes, or 0 if the user inserts rows.
func (k *writeKind) rowOf(user int) int {
	return map[string]int{"item": user, "hot": 1}[k.table]
}

// row is that of a user's nth write.
func (k *writeKind) row(user, n int) client.Values {
	if id := k.rowOf(user); id != 0 {
		return client.Values{"id": id, "n": -n}
	}
	return client.Values{"tenant": user, "n": -n}
}

func (k *writeKind) args(user, n int) object { return object{"table": k.table, "row": k.row(user, n)} }

func (k *writeKind) write(c *client.Client, user int) *client.Write {
	k.made[user]++
	row := k.row(user, k.made[user])
	switch {
	case *mutators:
		return must(c.Mutate("save", k.args(user, k.made[user])))
	case k.rowOf(user) == 0:
		insert, _ := client.InsertNew(k.table, "id", row)
		return must(c.Write(insert))
	}
	return must(c.Write(client.Update(k.table, row)))
}

// checkWrites panics unless the ledger has settled just the writes that were made, and the rows are as those leave them.
func (s *stack) checkWrites(k *writeKind) {
	made := fmt.Sprintf(`with made as (select (place - 1)::int tenant, writes::int
		from json_array_elements_text('%s') with ordinality m (writes, place)) `, must(json.Marshal(k.made)))
	unsettled := scalar[int](s, made+"select (select sum(writes) from made) - sum(last)::bigint from levada.ledger")
	if wrong := scalar[int](s, made+k.wrong); wrong != 0 || unsettled != 0 {
		panic(fmt.Sprintf("WRONG ANSWER: the rows of %d users are wrong, and the ledger lacks %d writes", wrong, unsettled))
	}
}
