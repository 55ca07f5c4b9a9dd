-- What each library that has a final sigma makes of the characters beside one. Asking takes too long for the app's
-- migrations, so sigma.go keeps the answers here.
create table if not exists levada.letters (provider text primary key, library text not null, unusual text);

-- Which capitals a collation knows, for capitals in types.go. The catalog does not say which version of Unicode a library
-- has, so this asks it. That is no matter of a snapshot: a collation's library stays the same while the server runs.
-- The ranges are where Unicode has put capitals since version 15, and the first of those is U+A7CB.
create or replace function levada.capitals(collation_oid oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  newer text;
  later text;
begin
  execute format($sql$
      select lower($1 collate %1$s), case when ascii(lower($2 collate %1$s)) <> ascii($2) then (
        select string_agg(chr(n) || lower(chr(n) collate %1$s), '' order by n)
        from (values (x'1c89', x'1c8f'), (x'a7cb', x'a7cf'), (x'a7d2', x'a7d2'), (x'a7d4', x'a7d4'), (x'a7da', x'a7f1'),
          (x'10d50', x'10d65'), (x'16ea0', x'16eb8')) r(low, high), generate_series(low::int, high::int) n
        where ascii(lower(chr(n) collate %1$s)) <> n) end$sql$, collation_oid::regcollation)
    into newer, later
    using convert_from(decode('cdb0d4a4d4a6e18387cdbfea9eb4ea9eaee1b290ea9ebaea9f87e2b0af', 'hex'), 'UTF8'), chr(x'a7cb'::int);
  return jsonb_strip_nulls(jsonb_build_object('newer', newer, 'later', later, 'unusual', (
    select unusual from levada.letters, pg_collation c, pg_database
    where c.oid = collation_oid and datname = current_database()
      and provider = coalesce(nullif(collprovider, 'd'), datlocprovider)::text)));
exception when syntax_error or undefined_object or insufficient_privilege or invalid_parameter_value then
  return '{}'; -- it has been dropped since, or cannot be used
end $$;

drop function if exists levada.quotes_apart();

-- What decides how a collation orders and lowercases text; locale.go judges it. The catalog's columns for that differ
-- between versions of Postgres, so its rows are read as JSON.
create or replace function levada.locale(collation_oid oid) returns jsonb
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
declare
  c jsonb := (select to_jsonb(l) from pg_collation l where oid = collation_oid);
  prefix text := 'coll';
  name text;
  provider text;
  letters text;
begin
  if c is null then
    return null;
  elsif c->>'collprovider' = 'd' then
    select to_jsonb(d), 'dat' into c, prefix from pg_database d where datname = current_database();
  end if;
  name := coalesce(c->>(prefix || 'locale'), c->>(prefix || 'iculocale'));
  provider := coalesce(c->>'collprovider', c->>'datlocprovider');
  letters := coalesce(name, c->>(prefix || 'ctype'));
  return jsonb_build_object('provider', provider, 'order', coalesce(name, c->>(prefix || 'collate')), 'letters', letters,
      'encoding', getdatabaseencoding())
    || case when getdatabaseencoding() <> 'UTF8' or letters in ('C', 'POSIX') then '{}'
       when prefix = 'dat' or c->>'collnamespace' = '11' then levada.capitals(collation_oid)
       -- Any role may use a collation of pg_catalog, and all those of one library know the same capitals.
       else levada.capitals(coalesce(case provider
         when 'i' then to_regcollation('"und-x-icu"')::oid
         when 'b' then to_regcollation('pg_c_utf8')::oid
         else (select min(oid) from pg_collation where collnamespace = 11 and collctype = letters) end, collation_oid)) end;
end $$;

