-- Before a tailer delivers a commit, it commits a row here. So whatever has that row has all of its line up to that version.
create table if not exists levada.fence (line text collate "C", upto bigint, primary key (line, upto));

create or replace function levada.generation_of(line text) returns text language sql immutable
return case when line like '%.%.%' then split_part(line, '.', 1) else '0' end;

create or replace function levada.from_base36(digits text) returns bigint language sql immutable
return (select sum((strpos('0123456789abcdefghijklmnopqrstuvwxyz', digit) - 1) * 36::numeric ^ (length(digits) - place))
  from regexp_split_to_table(digits, '') with ordinality d (digit, place) where digits ~ '^[0-9a-z]{1,12}$');

-- Whether this database has every commit that a line had delivered up to a version.
create or replace function levada.has(of_line text, version bigint) returns boolean language plpgsql stable as $$
declare
  run bigint;
begin
  if levada.generation_of(of_line) is distinct from (select generation from levada.seal) then
    return false;
  elsif of_line like '%.%.%' then -- the latest row comes first, so dead rows behind an old snapshot cost nothing
    return coalesce((select upto >= version from levada.fence where line = of_line order by upto desc limit 1), false);
  end if;
  run := levada.from_base36(split_part(of_line, '.', 1));
  return run is not null and not exists (
    select from levada.cuts_since(run, coalesce(levada.from_base36(split_part(of_line, '.', 2)), run))
    where version > past and (until is null or version <= until));
end $$;

create or replace function levada.start_generation() returns void language sql set search_path = pg_catalog, pg_temp as $$
  update levada.seal set generation = left(replace(gen_random_uuid()::text, '-', ''), 12), first = false;
  delete from levada.fence;
  delete from levada.cut;
$$;
