package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// To measure, run: go test ./e2e -run TestSearchesOfManyRows -v -search-rows 1000000 -searches 300
var (
	searchRows = flag.Int("search-rows", 30_000, "the rows that are searched")
	searches   = flag.Int("searches", 10, "how many searches of each kind are made")
)

const (
	postsDDL = `CREATE TABLE post (id int PRIMARY KEY, posted int NOT NULL, draft bool NOT NULL, title text NOT NULL, body text);`
	postsApp = `{"tables": {"post": {}}, "rules": {"post": {"read": ["draft", "=", false],
		"insert": {"after": true, "columns": ["posted", "draft", "title", "body"]}}}, "grace_s": 0}`

	findPosts = `{"from": "post", "where": [["title", "body"], "search", {"param": "text"}],
		"order": [["posted", "desc"]], "limit": 20}`
)

// library is posts whose words are known without splitting any text, so that it can answer a search by itself.
type library struct {
	*rand.Rand
	vocabulary []string  // in lower case and without accents, the commonest first
	posts      [][]int32 // the words of each, as places in the vocabulary, the oldest post first
	ids        []int     // of each post; they are in no order
}

// Each post has 36 words, drawn as unevenly as those of English. Two further words are only in old posts.
func newLibrary(posts int) *library {
	l, seen := &library{Rand: rand.New(rand.NewPCG(1, 2))}, map[string]bool{}
	for len(l.vocabulary) < posts/5 {
		if word := l.makeUp(1 + l.IntN(min(2+len(l.vocabulary)/100, 5))); !seen[word] {
			seen[word], l.vocabulary = true, append(l.vocabulary, word)
		}
	}
	zipf := rand.NewZipf(l.Rand, 1.05, 2, uint64(len(l.vocabulary)-1))
	l.vocabulary, l.ids = append(l.vocabulary, "ancient", "bygone"), l.Perm(posts)
	for i := range posts {
		words := make([]int32, 36)
		for j := range words {
			words[j] = int32(zipf.Uint64())
		}
		if i < posts/4 {
			words[20] = int32(len(l.vocabulary) - 1)
		}
		if i < posts/100 {
			words[21] = int32(len(l.vocabulary) - 2)
		}
		l.posts = append(l.posts, words)
	}
	return l
}

func (l *library) makeUp(syllables int) (word string) {
	for range syllables {
		word += string("ttnnssrrhldcmfpgwbvk"[l.IntN(20)]) + string("eeaaoiu"[l.IntN(7)])
	}
	return word
}

func (l *library) isDraft(post int) bool { return l.ids[post]%10 == 0 }

// row spells some of a post's words with accents or capitals.
func (l *library) row(post int) ([]any, error) {
	var spelled []string
	for _, w := range l.posts[post] {
		switch word := l.vocabulary[w]; l.IntN(10) {
		case 0:
			spelled = append(spelled, strings.ReplaceAll(word, "e", "é"))
		case 1:
			spelled = append(spelled, strings.ToUpper(word)+",")
		default:
			spelled = append(spelled, word)
		}
	}
	return []any{l.ids[post], post, l.isDraft(post), strings.Join(spelled[:6], " "), strings.Join(spelled[6:], " ")}, nil
}

// find returns the ids that findPosts must give.
func (l *library) find(search string) (ids []string) {
	wanted := strings.Fields(search)
	matches := make([]uint, len(l.vocabulary)) // for each word, a bit for each of the wanted ones that it matches
	for w, word := range l.vocabulary {
		for i, want := range wanted {
			if word == want || i == len(wanted)-1 && strings.HasPrefix(word, want) {
				matches[w] |= 1 << i
			}
		}
	}
	for post := len(l.posts) - 1; post >= 0 && len(ids) < 20; post-- {
		var has uint
		for _, w := range l.posts[post] {
			has |= matches[w]
		}
		if has == 1<<len(wanted)-1 && !l.isDraft(post) {
			ids = append(ids, fmt.Sprint(l.ids[post]))
		}
	}
	return ids
}

func idsOf(r client.Result) (ids []string) {
	for _, row := range r.Rows {
		ids = append(ids, fmt.Sprint(row.Get("id")))
	}
	return ids
}

// It checks each answer, and only reports how long they took.
func TestSearchesOfManyRows(t *testing.T) {
	t.Parallel()
	l, w := newLibrary(*searchRows), start(t, app{postsDDL, postsApp}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	_, err := w.db.CopyFrom(t.Context(), pgx.Identifier{"post"}, []string{"id", "posted", "draft", "title", "body"},
		pgx.CopyFromSlice(len(l.posts), l.row))
	w.must(err)
	w.must(u.CatchUp(w.ctx()))
	search := func(text string) time.Duration {
		began := time.Now()
		q := u.complete(findPosts, client.Values{"text": text})
		took := time.Since(began)
		if got, want := idsOf(q.Result()), l.find(text); !slices.Equal(got, want) {
			t.Errorf("%q finds %v, and not %v", text, got, want)
		}
		q.Close()
		time.Sleep(20 * time.Millisecond) // as between two keystrokes; a client gets a patch only every 10 ms
		return took
	}
	ranked := func(from, to int) string { return l.vocabulary[from+l.IntN(min(to, len(l.vocabulary)-2)-from)] }
	explained := func() string { return w.explained(strings.Replace(findPosts, `{"param": "text"}`, `"absent"`, 1)) }

	t.Log("the first search, with no index, took", search(ranked(5000, 1<<30)).Round(time.Millisecond))
	t.Log("the indexes were ready after", w.until("the node has an index of the words, and one of the order", func() bool {
		search(ranked(0, 30))
		search(l.makeUp(6))
		return strings.Count(explained(), "has built the index") == 2
	}).Round(time.Millisecond))
	t.Log(explained())

	for _, kind := range []struct {
		name string
		draw func() string
	}{
		{"no words, for comparison", func() string { return "" }},
		{"a common word", func() string { return ranked(0, 100) }},
		{"a middling word", func() string { return ranked(100, 2000) }},
		{"a rare word", func() string { return ranked(5000, 1<<30) }},
		{"an absent word", func() string { return ranked(0, 2000) + "x" }},
		{"a slip at a common word's end", func() string { return ranked(0, 100) + string(rune('a'+l.IntN(26))) + "x" }},
		{"one letter", func() string { return string(rune('a' + l.IntN(26))) }},
		{"two common words", func() string { return ranked(0, 100) + " " + ranked(0, 100) }},
		{"three words, the last begun", func() string { return ranked(0, 300) + " " + ranked(0, 300) + " " + ranked(0, 2000)[:2] }},
		{"a common and a rare word", func() string { return ranked(0, 100) + " " + ranked(5000, 1<<30) }},
		{"a word of just the oldest 1%", func() string { return "ancient"[:2+l.IntN(6)] }},
		{"a word of just the oldest quarter", func() string { return "bygone"[:2+l.IntN(5)] }},
	} {
		var times []time.Duration
		for began := time.Now(); len(times) < *searches && time.Since(began) < 20*time.Second; {
			times = append(times, search(kind.draw()).Round(100*time.Microsecond))
		}
		slices.Sort(times)
		n := len(times)
		t.Logf("%-34s %4d times: p50 %-8v p99 %-8v most %v", kind.name, n, times[n/2], times[n*99/100], times[n-1])
	}
}

func TestASearchFollowsCommitsAndPendingWritesThroughARestart(t *testing.T) {
	t.Parallel()
	w := start(t, app{postsDDL + `INSERT INTO post VALUES (1, 1, false, 'Crème brûlée', NULL), (2, 2, false, 'Cream', 'tea'),
		(3, 3, true, 'Creme brulee', 'a draft')`, postsApp}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	q := u.complete(findPosts, client.Values{"text": "BRULEE cre"})
	shows := func(ids string, pending int) {
		t.Helper()
		u.await("it shows "+ids, func(s *client.Snapshot) bool {
			return strings.Join(idsOf(s.Results[q.ID()]), " ") == ids && s.Pending == pending
		})
	}
	shows("1", 0)
	w.exec("UPDATE post SET body = 'brûlée' WHERE id = 2")
	shows("2 1", 0)

	w.Nodes[0].Kill()
	u.write(client.Insert("post", client.Values{"id": 4, "posted": 4, "draft": false, "title": "Crêpe", "body": "brulée!"}))
	shows("4 2 1", 1)
	w.exec("UPDATE post SET title = 'Flan' WHERE id = 1; UPDATE post SET draft = false WHERE id = 3")
	w.restart(w.Nodes[0])
	shows("4 3 2", 0)
}
