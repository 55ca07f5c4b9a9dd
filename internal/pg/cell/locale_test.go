package cell_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/row"
)

// telling has texts that many languages put in an order of their own.
var telling = []string{
	"a b", "a-c", "aa", "Aa", "ab", "AB", "å", "ä", "æ", "az", "b", "ch", "cs", "cz", "ç", "č", "côte", "coté", "d", "dz",
	"ea", "é", "h", "I", "ı", "İ", "ij", "iz", "k", "ll", "lz", "ñ", "nz", "ö", "oz", "ø", "ß", "st", "š", "sz", "ü", "uz",
	"v", "wa", "vz", "y", "z", "ž", "10", "9", "ΟΔΟΣ", "Ì", "я", "й", "ა", "א", "ب", "क", "ก", "가", "あ", "中",
}

func TestEveryCollationOfPostgresIsMatchedOrRefused(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `
		create collation counting (provider = icu, locale = 'en-u-kn-true');
		create collation phonebook (provider = icu, locale = 'de@collation=phonebook');
		create collation capitals_first (provider = icu, locale = 'und-u-kf-upper')`), nil)
	conn := pgtest.Connect(t, f.URL)
	rows, _ := conn.Query(f.Ctx, `select oid::regcollation::text, levada.type_shape('text'::regtype) || levada.modifiers(-1, oid)
		from pg_collation where collencoding in (-1, pg_char_to_encoding('UTF8'))`)
	collations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name  string
		Shape cell.Shape
	}])
	f.Must(err)
	served := map[string]bool{}
	for _, c := range collations {
		of := c.Shape.Resolve()
		var sorted, lowered []string
		f.Must(conn.QueryRow(f.Ctx, fmt.Sprintf(`select array(select x from unnest($1::text[]) x order by x collate %s),
			array(select lower(x collate %[1]s) from unnest($1::text[]) x)`, c.Name), telling).Scan(&sorted, &lowered))
		served[c.Name] = of.CheckOrder() == nil
		if served[c.Name] && !slices.IsSortedFunc(sorted, func(a, b string) int { return of.Compare(row.Cell(a), row.Cell(b)) }) {
			t.Errorf("%s is not refused, and has the order %q", c.Name, sorted)
		}
		for i, text := range telling {
			if got := of.IgnoringCase().Apply(row.Cell(text)); of.CheckIgnoringCase() == nil && string(got) != lowered[i] {
				t.Errorf("%s lowercases %q to %q, and Levada to %q", c.Name, text, lowered[i], got)
			}
		}
	}
	for name, want := range map[string]bool{`"C"`: true, `"C.utf8"`: true, `"default"`: false, `"und-x-icu"`: false, `"en-GB-x-icu"`: false} {
		if got, exists := served[name]; !exists || got != want {
			t.Errorf("the order of %s is served: %t", name, got)
		}
	}
}

// In WIN1252 the euro sign comes before é, and in UTF-8 after it.
func TestByteOrderIsMatchedOnlyInAnEncodingThatSortsAsUnicodeDoes(t *testing.T) {
	for encoding, want := range map[string]string{"WIN1252": "C.WIN1252", "LATIN1": "", "UTF8": ""} {
		url := pgtest.DatabaseWith(t, localpg.ByteOrder+" encoding '"+encoding+"'", "create table t (name text primary key)")
		if got := describeTable(t, url).Type(0); got.Unmatched != want || got.Lower != row.FoldASCII {
			t.Errorf("%s: the type is %+v", encoding, got)
		}
	}
}

// outOfOrder returns the neighbours in Postgres's root order that Levada has the other way round.
func outOfOrder(t *testing.T, texts []string) (pairs [][2]string) {
	const sql = `select array(select x from unnest($1::text[]) x order by x collate "und-x-icu")`
	url := pgtest.Database(t, `create table t (name text collate "und-x-icu" primary key)`)
	if err := pgtest.Connect(t, url).QueryRow(t.Context(), sql, texts).Scan(&texts); err != nil {
		t.Fatal(err)
	}
	human := describeTable(t, url).Type(0)
	for i := 1; i < len(texts); i++ {
		if human.Compare(row.Cell(texts[i-1]), row.Cell(texts[i])) > 0 {
			pairs = append(pairs, [2]string{texts[i-1], texts[i]})
		}
	}
	return pairs
}

// These are all from Unicode 10 or before, so that any ICU knows them.
func TestEmojiAndCommonSymbolsHaveTheirPlacesInTheRootOrder(t *testing.T) {
	texts := []string{"a", "Z", "1", "$", "!", "+", "❤️ x", "👍🏽 x", "👨‍👩‍👧 x", "🇸🇪 x", "🇩🇪 x", "1️⃣ x"}
	for _, c := range "⭐⭕⬆⬛✅❌❓❗✨⚡⚠☀☕⌚⏰⏳▶◀★♥✓➡➕➖→↩⇒∞≈≠√∑‼…‰‹›†•₹₽₩₿€№™℃" +
		"🀄🃏🌍🍕🎉🎬🏠🐛👍💡💰📌📝🔥🔒😀😂🙏🚀🛒🤔🥇🦄🧠" {
		texts = append(texts, string(c)+" x")
	}
	if pairs := outOfOrder(t, texts); pairs != nil {
		t.Errorf("Postgres has these the other way round: %q", pairs)
	}
}

func TestTheLettersOfLivingScriptsHaveTheirPlacesInTheRootOrder(t *testing.T) {
	texts := []string{"\x01y", "b\x1fz", "\u0085x", "\ufeffq", "c\x7fa", "cb", "🅰 x", "🄱 x", "𝐜old", "𝓩oe", "ເກມ", "ຂວດ", "ໄຟ"}
	for _, span := range [][2]rune{
		{'a', 'z'}, {0x0250, 0x02a2}, {0x1d00, 0x1d22}, {0x0460, 0x0481}, {0x048a, 0x052f}, {0x0679, 0x06bf},
		{0x0985, 0x098c}, {0x09f0, 0x09f1}, {0x0a15, 0x0a28}, {0x0a72, 0x0a73}, {0x0b15, 0x0b28}, {0x0b5f, 0x0b61},
		{0x0c95, 0x0ca8}, {0x0cb2, 0x0cb3}, {0x0cb5, 0x0cb9}, {0x0d15, 0x0d39}, {0x0d9a, 0x0db1}, {0x0f40, 0x0f42},
		{0x1000, 0x1021}, {0x1780, 0x17a2},
	} {
		for c := span[0]; c <= span[1]; c++ {
			texts = append(texts, string(c)+"m")
		}
	}
	if pairs := outOfOrder(t, texts); pairs != nil {
		t.Errorf("Postgres has these the other way round: %q", pairs)
	}
}

// Most of these tie with others in their letters, so that accents, cases and forms decide.
func TestEveryPairOfCommonCharactersHasItsPlaceInTheRootOrder(t *testing.T) {
	for _, spans := range []string{
		" ~\u00a0ÿ", "AZazÀž", "ΆΆΈΊΌΌΎΡΣώ", "Ѐџ", "ぁっァツｦﾂ", "09AFaf０９ＡＦａｆ", "11aaAA①①¹¹₁₁ᵃᵃᴬᴬⓐⓐⒶⒶ𝐚𝐚𝐀𝐀ffiiﬁﬁ..……",
		" 0;@abAAáá««»»‹›––——\u05be\u05be＂＂＇＇",
	} {
		var characters, texts []string
		for ends := range slices.Chunk([]rune(spans), 2) {
			for c := ends[0]; c <= ends[1]; c++ {
				characters = append(characters, string(c))
			}
		}
		for _, first := range characters {
			for _, second := range append(characters, "") {
				texts = append(texts, first+second)
			}
		}
		if pairs := outOfOrder(t, texts); pairs != nil {
			t.Errorf("Postgres has %d pairs the other way round, such as %q", len(pairs), pairs[0])
		}
	}
}

// Each library has its own version of Unicode, which may be older than ours or newer.
func TestEveryCharacterIsLowercasedAsItsCollationDoes(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `create schema own; create collation own.english (provider = icu, locale = 'en')`), nil)
	conn := pgtest.Connect(t, f.URL)
	rows, _ := conn.Query(f.Ctx, `select oid::regcollation::text, levada.type_shape('text'::regtype) || levada.modifiers(-1, oid)
		from pg_collation where collname in ('default', 'C.utf8', 'und-x-icu', 'english', 'pg_c_utf8', 'pg_unicode_fast')`)
	collations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name  string
		Shape cell.Shape
	}])
	f.Must(err)
	var all []rune
	for r := rune(1); r < 0x20000; r++ {
		if utf8.ValidRune(r) {
			all = append(all, r, '\n')
		}
	}
	for _, c := range collations {
		var want string
		f.Must(conn.QueryRow(f.Ctx, "select lower($1 collate "+c.Name+")", string(all)).Scan(&want))
		of := c.Shape.Resolve()
		got, wanted := strings.Split(string(of.IgnoringCase().Apply(row.Cell(string(all)))), "\n"), strings.Split(want, "\n")
		for i := range got {
			if got[i] != wanted[i] {
				t.Errorf("%s gives %+q, and Levada %+q", c.Name, wanted[i], got[i])
			}
		}
	}
}
