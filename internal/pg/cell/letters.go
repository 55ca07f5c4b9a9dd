package cell

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// unaskedSQL lists the libraries that have a final sigma, unless levada.letters has their answers.
const unaskedSQL = `
	select collprovider::text, oid::regcollation::text, now
	from pg_collation, concat(version(), ' ', pg_collation_actual_version(oid)) now
	where collnamespace = 11 and collname in ('und-x-icu', 'pg_unicode_fast') and getdatabaseencoding() = 'UTF8'
		and not exists (select from levada.letters where (provider, library) = (collprovider::text, now))`

// lettersSQL gives the arguments of row.LettersUnlikeUsual, by lowercasing a Σ beside each character. It leaves out the
// places that Unicode keeps for Chinese and Korean characters, for private use, or for nothing yet.
const lettersSQL = `
	with classes as (
		select n, lower('AΣ' || chr(n) collate %[1]s) like 'aς%%' passed
		from (select generate_series(low::int, high::int) from (values
			(x'1', x'33ff'), (x'a000', x'abff'), (x'f900', x'1ffff'), (x'e0000', x'e0fff')) r(low, high)) points(n)
		where lower('A' || chr(n) || 'Σ' collate %[1]s) like '%%ς'
		union all select 0, false where lower('.Σ' collate %[1]s) = '.ς'),
	sets as (select passed, range_agg(int4range(n, n + 1)) ranges from classes group by passed)
	select array_agg(edge) filter (where passed), array_agg(edge) filter (where not passed)
	from sets, unnest(ranges) r, unnest(array[lower(r), upper(r)]) edge`

// AskForLetters brings levada.letters up to date. A library changes only while Postgres is down, so it is enough to do
// so on installing and whenever a tailer connects.
func AskForLetters(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, unaskedSQL)
	unasked, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Provider, Collation, Library string }])
	if err != nil {
		return err
	}
	for _, u := range unasked {
		var passed, cased []rune
		if err := conn.QueryRow(ctx, fmt.Sprintf(lettersSQL, u.Collation)).Scan(&passed, &cased); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, `insert into levada.letters values ($1, $2, nullif($3, ''))
			on conflict (provider) do update set library = excluded.library, unusual = excluded.unusual`,
			u.Provider, u.Library, string(row.LettersUnlikeUsual(passed, cased))); err != nil {
			return err
		}
	}
	return nil
}
