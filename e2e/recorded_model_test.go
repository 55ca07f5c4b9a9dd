package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const forumPosts, forumAccounts, forumTopics, forumTags = 5000, 40, 8, 12

// forumApp is the app of TestEveryRecordedState. Each transaction first gives the row of clock a new tick, which puts all of
// them in one order. The table change, which is not synced, says what each did, and which tick came before it.
var forumApp = app{
	ddl: `
CREATE TABLE clock (id int PRIMARY KEY, tick int8 NOT NULL);
CREATE TABLE topic (id int PRIMARY KEY);
CREATE TABLE account (id int PRIMARY KEY, region int NOT NULL, suspended bool NOT NULL);
CREATE TABLE follow (follower int, author int, PRIMARY KEY (follower, author));
CREATE TABLE block (author int, follower int, PRIMARY KEY (author, follower));
CREATE TABLE post (id int PRIMARY KEY, author int NOT NULL, topic int NOT NULL, rank int NOT NULL, public bool NOT NULL,
  words text NOT NULL, note int NOT NULL);
CREATE TABLE tag (post int, tag int, PRIMARY KEY (post, tag));
CREATE TABLE reply (id int PRIMARY KEY CHECK (id % 10 <> 0), post int NOT NULL, person int NOT NULL);
CREATE INDEX ON post (author, rank);
CREATE INDEX ON post (rank);
CREATE TABLE audit (id serial);
CREATE TABLE change (id bigserial PRIMARY KEY, tick int8 NOT NULL, previous int8, name text, was jsonb, now jsonb);
INSERT INTO clock VALUES (1, 0);
CREATE FUNCTION tick() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE previous int8; next int8;
BEGIN
  IF coalesce(current_setting('forum.tick', true), '') = '' THEN
    SELECT tick INTO previous FROM clock FOR UPDATE;
    next = extract(epoch FROM clock_timestamp()) * 1e6;
    UPDATE clock SET tick = next;
    INSERT INTO change (tick, previous) VALUES (next, previous);
    PERFORM set_config('forum.tick', next::text, true);
  END IF;
  RETURN NULL;
END $$;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO change (tick, name, was, now) VALUES (current_setting('forum.tick')::int8, TG_TABLE_NAME, to_jsonb(OLD), to_jsonb(NEW));
  RETURN NULL;
END $$;
DO $$ DECLARE t text; BEGIN FOREACH t IN ARRAY '{account,follow,block,post,tag,reply}'::text[] LOOP
  EXECUTE format('CREATE TRIGGER tick BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %I EXECUTE FUNCTION tick()', t);
  EXECUTE format('CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON %I FOR EACH ROW EXECUTE FUNCTION note()', t);
  EXECUTE format('CREATE TRIGGER emptied AFTER TRUNCATE ON %I EXECUTE FUNCTION note()', t);
END LOOP; END $$;
INSERT INTO topic SELECT generate_series(0, 7);
INSERT INTO account SELECT n, n % 8, false FROM generate_series(1, 40) n;
INSERT INTO follow SELECT a, b FROM generate_series(1, 12) a, generate_series(1, 40) b WHERE (a * 7 + b * 3) % 5 = 0;
INSERT INTO post SELECT n, 1 + 39 * (n * 37 % 101 / 100.0) ^ 2, n % 8, n * 7919 % 2000, n % 11 > 1,
  format('w%sx w%sx', n % 12, n % 7), n % 100 FROM generate_series(1, 5000) n;
INSERT INTO tag SELECT n, t FROM generate_series(1, 5000) n, generate_series(0, 11) t WHERE (n * 31 + t * t * 17) % 19 = 0;`,
	config: strings.NewReplacer("READABLE", `{"and": [
  {"exists": {"from": "account", "on": {"id": "author"}, "where": ["suspended", "=", false]}},
  {"not": {"exists": {"from": "block", "on": {"author": "author"}, "where": ["follower", "=", {"auth": "sub"}]}}},
  {"or": [["public", "=", true], ["topic", "=", {"auth": "topic"}], ["author", "=", {"auth": "sub"}], `+followed+`]}]}`).Replace(`{
"grace_s": 1,
"tables": {"clock": {}, "topic": {}, "account": {}, "follow": {}, "block": {}, "post": {}, "tag": {}, "reply": {}},
"rules": {
  "clock": {"read": true}, "account": {"read": true}, "follow": {"read": true}, "tag": {"read": true},
  "topic": {"read": ["id", "=", {"auth": "topic"}]},
  "post": {"read": READABLE, "families": [{"columns": ["note"], "read": ` + followed + `}]},
  "reply": {"read": {"exists": {"from": "post", "on": {"id": "post"}, "where": READABLE}},
            "insert": {"after": ["person", "=", {"auth": "sub"}], "columns": ["id", "post", "person"]}}}}`),
}

const followed = `{"exists": {"from": "follow", "on": {"author": "author"}, "where": ["follower", "=", {"auth": "sub"}]}}`

// forumWrite returns the SQL of one transaction.
func forumWrite(rng *rand.Rand) string {
	var sql []string
	for range 1 + rng.IntN(3) {
		post := fmt.Sprint(1 + rng.IntN([]int{40, forumPosts}[rng.IntN(2)]))
		if rng.IntN(2) == 0 {
			post = fmt.Sprintf("(SELECT id FROM post ORDER BY rank DESC, id OFFSET %d LIMIT 1)", rng.IntN([]int{10, 400}[rng.IntN(2)]))
		}
		toggle := func(table, columns, values string) string {
			return fmt.Sprintf("WITH gone AS (DELETE FROM %[1]s WHERE (%[2]s) = (%[3]s) RETURNING 1) "+
				"INSERT INTO %[1]s (%[2]s) SELECT %[3]s WHERE NOT EXISTS (TABLE gone)", table, columns, values)
		}
		statements := []string{
			"UPDATE post SET rank = $rank WHERE id = $post",
			"UPDATE post SET rank = 1990 + $topic, topic = $topic WHERE id = $post",
			"UPDATE post SET author = $author, public = NOT public WHERE id = $post",
			"UPDATE post SET note = $rank WHERE id = $post",
			"UPDATE post SET words = 'w$tagx w$topicx' WHERE id = $post",
			"DELETE FROM post WHERE id = $post; INSERT INTO post SELECT min(n), $author, $topic, $rank, true, 'w$tagx', 1 " +
				"FROM generate_series(1, 6000) n WHERE NOT EXISTS (SELECT FROM post WHERE id = n)",
			toggle("tag", "post, tag", "$post, $tag"),
			toggle("follow", "follower, author", "1 + $tag, $author"),
		}
		if rng.IntN(8) == 0 {
			statements = []string{
				"UPDATE account SET suspended = NOT suspended WHERE id = $author OR suspended AND id % 8 <= $topic",
				"UPDATE account SET region = $topic WHERE id = $author",
				"DELETE FROM block WHERE follower = 1 + $tag; INSERT INTO block VALUES ($author, 1 + $tag)",
				"DELETE FROM follow WHERE follower = 1 + $tag AND author % 2 = $topic % 2",
				"UPDATE post SET topic = (topic + 1) % 8 WHERE id % 83 = $rank % 83",
			}
		}
		if rng.IntN(400) == 0 {
			statements = []string{"UPDATE post SET rank = (rank + 700) % 2000", "DELETE FROM reply WHERE id % 8 = $topic",
				"TRUNCATE tag; INSERT INTO tag SELECT id, (id + $tag) % 12 FROM post WHERE id % 3 > 0"}
		}
		author := 1 + rng.IntN(1+rng.IntN(forumAccounts))
		sql = append(sql, strings.NewReplacer("$post", post, "$author", fmt.Sprint(author), "$rank", fmt.Sprint(rng.IntN(2000)),
			"$topic", fmt.Sprint(rng.IntN(forumTopics)), "$tag", fmt.Sprint(rng.IntN(forumTags))).Replace(statements[rng.IntN(len(statements))]))
	}
	return strings.Join(sql, "; ")
}

// forumRow is a row of any of the tables.
type forumRow struct {
	ID, Post, Tag, Author, Follower, Topic, Region, Rank, Note, Person int32
	Public, Suspended                                                  bool
	Words                                                              string
}

type pair [2]int32

// forumModel is the database at one tick.
type forumModel struct {
	posts, accounts, replies map[int32]*forumRow
	follows, blocks, tags    map[pair]*forumRow
	ranked                   []*forumRow // the posts, by falling rank and then by id
}

// apply takes a change. One with neither row is a truncation.
func (m *forumModel) apply(c forumChange) {
	switch id := func(r *forumRow) int32 { return r.ID }; c.table {
	case "post":
		applyTo(&m.posts, c, id)
		m.ranked = nil
	case "account":
		applyTo(&m.accounts, c, id)
	case "reply":
		applyTo(&m.replies, c, id)
	case "follow":
		applyTo(&m.follows, c, func(r *forumRow) pair { return pair{r.Follower, r.Author} })
	case "block":
		applyTo(&m.blocks, c, func(r *forumRow) pair { return pair{r.Follower, r.Author} })
	case "tag":
		applyTo(&m.tags, c, func(r *forumRow) pair { return pair{r.Post, r.Tag} })
	}
}

func applyTo[K comparable](table *map[K]*forumRow, c forumChange, key func(*forumRow) K) {
	if *table == nil || c.was == nil && c.now == nil {
		*table = map[K]*forumRow{}
	}
	if c.was != nil {
		delete(*table, key(c.was))
	}
	if c.now != nil {
		(*table)[key(c.now)] = c.now
	}
}

// forumReader is the database as one user with one claim may read it.
type forumReader struct {
	*forumModel
	person   int32
	readable []*forumRow
}

func (m *forumModel) readBy(person, claim int32) forumReader {
	if m.ranked == nil {
		m.ranked = slices.SortedFunc(maps.Values(m.posts), func(a, b *forumRow) int { return cmp.Or(int(b.Rank-a.Rank), int(a.ID-b.ID)) })
	}
	var barred, known [forumAccounts + 1]bool
	for id, a := range m.accounts {
		barred[id], known[id] = a.Suspended || m.blocks[pair{person, id}] != nil, id == person || m.follows[pair{person, id}] != nil
	}
	return forumReader{m, person, slices.DeleteFunc(slices.Clone(m.ranked), func(p *forumRow) bool {
		return barred[p.Author] || !p.Public && p.Topic != claim && !known[p.Author]
	})}
}

func (r forumReader) first(limit int, where func(*forumRow) bool) (posts []*forumRow) {
	for _, p := range r.readable {
		if len(posts) == limit {
			break
		} else if where(p) {
			posts = append(posts, p)
		}
	}
	return posts
}

// show writes whole posts as appendNumbers does. If there is a function, it adds the relations of each.
func (r forumReader) show(posts []*forumRow, related func(*forumRow) []int32) []int32 {
	numbers := []int32{int32(len(posts))}
	for _, p := range posts {
		if numbers = append(numbers, p.ID, p.Author, p.Topic, p.Rank); r.follows[pair{r.person, p.Author}] != nil {
			numbers = append(numbers, p.Note)
		}
		if related != nil {
			numbers = append(numbers, related(p)...)
		}
	}
	return numbers
}

func (r forumReader) hasTag(p *forumRow, tag int32) bool { return r.tags[pair{p.ID, tag}] != nil }

type forumQuery struct {
	kind, limit int
	param       int32
}

func drawForumQuery(rng *rand.Rand) forumQuery {
	return forumQuery{rng.IntN(len(forumKinds)), []int{1, 3, 3, 20, 20, 50, 300}[rng.IntN(7)], rng.Int32N(forumTopics)}
}

func (q forumQuery) text() string {
	return strings.NewReplacer("TOP", fmt.Sprintf(`"order": [["rank", "desc"]], "limit": %d`, q.limit), "LIMIT", fmt.Sprint(q.limit),
		"PARAM", `{"param": "p"}`).Replace(forumKinds[q.kind].text)
}

const unlimited = -1

var forumKinds = []struct {
	text   string
	answer func(r forumReader, p int32, limit int) []int32
}{
	{`{"from": "post", "where": ["topic", "=", PARAM], "order": [["rank", "desc"]], "select": []}`,
		func(r forumReader, p int32, _ int) []int32 {
			posts := r.first(unlimited, func(x *forumRow) bool { return x.Topic == p })
			numbers := []int32{int32(len(posts))}
			for _, x := range posts {
				numbers = append(numbers, x.ID, x.Rank)
			}
			return numbers
		}},
	{`{"from": "post", "where": ["topic", ">=", PARAM], TOP, "related": {
	   "by": {"from": "account", "on": {"id": "author"}}, "tags": {"from": "tag", "on": {"post": "id"}, "aggregate": ["count"]}}}`,
		func(r forumReader, p int32, limit int) []int32 {
			return r.show(r.first(limit, func(x *forumRow) bool { return x.Topic >= p }), func(x *forumRow) []int32 {
				numbers := []int32{1, x.Author, r.accounts[x.Author].Region, 1, 0}
				for tag := range int32(forumTags) {
					if r.hasTag(x, tag) {
						numbers[4]++
					}
				}
				return numbers
			})
		}},
	{`{"from": "post", "where": {"and": [["topic", "!=", PARAM], ` + followed + `]}, TOP}`,
		func(r forumReader, p int32, limit int) []int32 {
			return r.show(r.first(limit, func(x *forumRow) bool { return x.Topic != p && r.follows[pair{r.person, x.Author}] != nil }), nil)
		}},
	{`{"from": "post", "where": {"exists": {"from": "account", "on": {"id": "author"}, "where": ["region", "=", PARAM]}}, TOP}`,
		func(r forumReader, p int32, limit int) []int32 {
			return r.show(r.first(limit, func(x *forumRow) bool { return r.accounts[x.Author].Region == p }), nil)
		}},
	{`{"from": "post", TOP, "where": {"and": [{"exists": {"from": "tag", "on": {"post": "id"}, "where": ["tag", "=", PARAM]}},
	   {"not": {"exists": {"from": "tag", "on": {"post": "id"}, "where": ["tag", "=", 9]}}}]}}`,
		func(r forumReader, p int32, limit int) []int32 {
			return r.show(r.first(limit, func(x *forumRow) bool { return r.hasTag(x, p) && !r.hasTag(x, 9) }), nil)
		}},
	{`{"from": "post", TOP, "where": {"exists": {"from": "account", "on": {"id": "author"},
	   "where": {"not": {"exists": {"from": "follow", "on": {"author": "id"}, "where": ["follower", "=", PARAM]}}}}}}`,
		func(r forumReader, p int32, limit int) []int32 {
			return r.show(r.first(limit, func(x *forumRow) bool { return r.follows[pair{p, x.Author}] == nil }), nil)
		}},
	{`{"from": "account", "where": ["region", "=", PARAM], "related": {"posts": {"from": "post", "on": {"author": "id"}, TOP}}}`,
		func(r forumReader, p int32, limit int) []int32 {
			numbers := []int32{0}
			for id := int32(1); id <= forumAccounts; id++ {
				if r.accounts[id].Region == p {
					numbers[0]++
					numbers = append(append(numbers, id, p), r.show(r.first(limit, func(x *forumRow) bool { return x.Author == id }), nil)...)
				}
			}
			return numbers
		}},
	{`{"from": "tag", "where": ["tag", "=", PARAM], "limit": LIMIT, "related": {"of": {"from": "post", "on": {"id": "post"}}}}`,
		func(r forumReader, p int32, limit int) []int32 {
			numbers, tagged := []int32{0}, r.first(unlimited, func(x *forumRow) bool { return r.hasTag(x, p) })
			for id := int32(1); id <= 6000 && int(numbers[0]) < limit; id++ {
				if r.tags[pair{id, p}] == nil {
					continue
				}
				var of []*forumRow
				if slices.Contains(tagged, r.posts[id]) {
					of = append(of, r.posts[id])
				}
				numbers[0]++
				numbers = append(append(numbers, id, p), r.show(of, nil)...)
			}
			return numbers
		}},
	{`{"from": "post", "where": ["words", "search", {"param": "word"}], TOP}`,
		func(r forumReader, p int32, limit int) []int32 {
			word := fmt.Sprintf("w%dx", p)
			return r.show(r.first(limit, func(x *forumRow) bool { return strings.Contains(x.Words, word) }), nil)
		}},
	{`{"from": "post", "where": ["topic", "=", PARAM], "aggregate": ["count"]}`,
		func(r forumReader, p int32, _ int) []int32 {
			return []int32{1, int32(len(r.first(unlimited, func(x *forumRow) bool { return x.Topic == p })))}
		}},
	{`{"from": "post", "aggregate": ["sum", "note"],
	   "where": {"exists": {"from": "tag", "on": {"post": "id"}, "where": ["tag", "=", PARAM]}}}`,
		func(r forumReader, p int32, _ int) []int32 {
			sum := int32(-1)
			for _, x := range r.first(unlimited, func(x *forumRow) bool { return r.hasTag(x, p) && r.follows[pair{r.person, x.Author}] != nil }) {
				sum = max(sum, 0) + x.Note
			}
			return []int32{1, sum}
		}},
	{`{"from": "reply", "where": ["person", ">", PARAM], "order": [["id", "desc"]], "limit": LIMIT}`,
		func(r forumReader, p int32, limit int) []int32 {
			numbers, posts := []int32{0}, r.first(unlimited, func(x *forumRow) bool { return x.ID <= 40 })
			for _, id := range slices.Backward(slices.Sorted(maps.Keys(r.replies))) {
				if x := r.replies[id]; x.Person > p && int(numbers[0]) < limit && slices.Contains(posts, r.posts[x.Post]) {
					numbers[0]++
					numbers = append(numbers, id, x.Post)
				}
			}
			return numbers
		}},
}

// forumLog has the commits of all histories, by their ticks. They form a tree, which forks at each restore.
type forumLog struct {
	commits map[int64]*forumCommit
	reads   int
}

type forumCommit struct {
	previous int64
	history  int // how many restores came before it
	changes  []forumChange
}

type forumChange struct {
	table    string
	was, now *forumRow
}

// read adds the commits that Postgres has now, and returns the last of them.
func (l *forumLog) read(w *world) (tick int64) {
	rows, err := w.db.Query(w.ctx(), "SELECT tick, previous, coalesce(name, ''), was, now FROM change ORDER BY id")
	w.must(err)
	defer rows.Close()
	for rows.Next() {
		var previous *int64
		var c forumChange
		w.must(rows.Scan(&tick, &previous, &c.table, &c.was, &c.now))
		if l.commits[tick] == nil {
			l.commits[tick] = &forumCommit{previous: *previous, history: l.reads}
		} else if commit := l.commits[tick]; commit.history == l.reads {
			commit.changes = append(commit.changes, c)
		}
	}
	w.must(rows.Err())
	l.reads++
	return tick
}

// upTo returns the ticks that lead to one, in order.
func (l *forumLog) upTo(tick int64) (ticks []int64) {
	for ; tick != 0; tick = l.commits[tick].previous {
		ticks = append(ticks, tick)
	}
	slices.Reverse(ticks)
	return ticks
}

func (l *forumLog) leadsTo(from, to int64) bool {
	for to > from {
		to = l.commits[to].previous
	}
	return to == from
}

// judge checks the order of each client's states, the outcomes of its writes, and then every answer.
func (l *forumLog) judge(t *testing.T, recorders []*recorder, last int64) {
	violations := 0
	violate := func(r *recorder, format string, args ...any) {
		if violations++; violations <= 10 {
			t.Errorf("client %d of person %d: %.1500s", slices.Index(recorders, r), r.person, fmt.Sprintf(format, args...))
		}
	}
	type shown struct {
		*recorder
		*recordedState
	}
	at, states, wentBack, writes := map[int64][]shown{}, 0, 0, 0
	for _, r := range recorders {
		for i := range r.states {
			s := &r.states[i]
			if l.commits[s.tick] == nil {
				t.Fatalf("person %d was shown tick %d, which was never committed", r.person, s.tick)
			}
			at[s.tick], states = append(at[s.tick], shown{r, s}), states+1
			if was := r.states[max(i-1, 0)].tick; !l.leadsTo(was, s.tick) {
				wentBack++
				if l.leadsTo(was, last) || !l.leadsTo(s.tick, was) && l.commits[s.tick].history < l.commits[was].history {
					violate(r, "went from tick %d to %d, which no restore explains", was, s.tick)
				}
			}
		}
		l.judgeWrites(r, last, violate)
		writes += len(r.outcomes)
	}

	answers := 0
	for _, end := range slices.Backward(slices.Sorted(maps.Keys(l.commits))) {
		if at[end] == nil {
			continue
		}
		var m forumModel
		for _, tick := range l.upTo(end) {
			for _, c := range l.commits[tick].changes {
				m.apply(c)
			}
			readers, wanted := map[pair]forumReader{}, map[[2]any][]int32{}
			for _, s := range at[tick] {
				who := pair{int32(s.person), s.claim}
				if readers[who].forumModel == nil {
					readers[who] = m.readBy(who[0], who[1])
				}
				for _, a := range s.answers {
					if s.pending && strings.HasPrefix(forumKinds[a.asked.kind].text, `{"from": "reply"`) {
						continue // the model has no pending writes
					}
					key := [2]any{who, a.asked}
					if wanted[key] == nil {
						wanted[key] = forumKinds[a.asked.kind].answer(readers[who], a.asked.param, a.asked.limit)
					}
					if answers++; !slices.Equal(a.numbers, wanted[key]) {
						violate(s.recorder, "at tick %d with claim %d, %s of %d\nhas  %.500s\nwant %.500s",
							tick, s.claim, a.asked.text(), a.asked.param, fmt.Sprint(a.numbers), fmt.Sprint(wanted[key]))
					}
				}
			}
			delete(at, tick)
		}
	}
	t.Logf("%d violations in %d states, %d answers and %d writes; %d commits, %d of them lost in %d restores; clients went back %d times",
		violations, states, answers, writes, len(l.commits), len(l.commits)-len(l.upTo(last)), l.reads-1, wentBack)
	if wentBack == 0 || answers == 0 {
		t.Error("no client met a restore")
	}
}

// judgeWrites checks that each write was settled once and rightly, and applied at most once and in order.
func (l *forumLog) judgeWrites(r *recorder, last int64, violate func(*recorder, string, ...any)) {
	if len(r.outcomes) != len(r.replies) {
		violate(r, "%d writes have %d outcomes", len(r.replies), len(r.outcomes))
		return
	}
	inserted := map[int32][]int64{}
	for tick, commit := range l.commits {
		for _, c := range commit.changes {
			if c.table == "reply" && c.now != nil {
				inserted[c.now.ID] = append(inserted[c.now.ID], tick)
			}
		}
	}
	var latest int64
	for i, o := range r.outcomes {
		id := r.replies[i]
		kept := slices.DeleteFunc(slices.Clone(inserted[id]), func(tick int64) bool { return !l.leadsTo(tick, last) })
		switch {
		case o.Ref != uint64(i+1) || (o.Err != nil) != (id%10 == 0):
			violate(r, "write %d, of reply %d, has the outcome %+v", i+1, id, o.Outcome)
		case len(kept) > 1 || len(kept) == 1 && kept[0] < latest:
			violate(r, "reply %d was inserted at %v, and the one before it at %d", id, kept, latest)
		case o.Err == nil && !slices.ContainsFunc(inserted[id], func(tick int64) bool {
			// The outcome may be reported just before its state is shown, or just after.
			return l.leadsTo(tick, r.states[o.states-1].tick) || o.states < len(r.states) && l.leadsTo(tick, r.states[o.states].tick)
		}):
			violate(r, "reply %d was reported saved in a state that lacks it", id)
		}
		if len(kept) == 1 {
			latest = kept[0]
		}
	}
}
