-- A device may have queued a write to row 7, which a restore has lost, and a new row may have got that id. So the database
-- keeps its cuts: the places at which its past may have parted from what devices have seen. For each it knows the highest
-- ids that came through. Any higher id, in a write that was made beyond the cut, may mean another row.
--
-- A device names what it has seen by a run of the server (its history), the latest cut that its node knew, and a version.

-- Each run of the server ends in a cut, since files may be restored before the next. So does each restore of a dump.
create table if not exists levada.cut (
  at      bigint primary key, -- when the row was made, in microseconds; it only rises
  history bigint unique,      -- the run, or null if the cut is behind all that was seen before it
  upto    bigint,             -- this database has the run's commits so far; null while the run lasts
  horizon xid not null,       -- the rows of earlier transactions came through the cut
  given   jsonb not null default '{}' -- the highest ids that nodes saw beyond it, by "TABLE COLUMN"
);
-- Only the cut of an installation or of levada resume has these.
alter table levada.cut
  add if not exists made_in bigint, -- the run
  add if not exists intact bigint,  -- that run's versions so far have lost nothing by it; null if any may have
  add if not exists until bigint;   -- its later versions come after the cut; null until the next epoch begins
alter table levada.cut
  add if not exists by_tailer boolean not null default false, -- which found that commits were lost though Postgres had run on
  add if not exists proven jsonb; -- a run's highest ids by "RELATION ATTNUM", once levada.prove_kept has looked for them

-- The highest id of a column that came through a cut. Either pair finds the column, which may since have been renamed or restored.
create table if not exists levada.kept (
  cut bigint, name text, attname text, relation oid not null, attnum smallint not null,
  highest numeric not null,
  horizon xid, -- the table's own, in place of the cut's
  primary key (cut, name, attname)
);
-- Unless this is null, ids up to here may have come through too, and levada.highest_kept has yet to look at the rows.
alter table levada.kept add if not exists perhaps numeric;

-- The highest id of each column that nodes have been given. Every backup and every standby has this table as it then was,
-- so it knows its own ids, whatever the app does to the rows and the sequences after a restore.
create table if not exists levada.reached (
  name text, attname text, relation oid not null, attnum smallint not null,
  highest numeric not null, -- of those that its sequence had given out
  perhaps numeric not null, -- with those that the app chose, and may since have set the sequence past
  primary key (name, attname)
);
-- Only an unsynced table has this, for levada.sample.
alter table levada.reached add if not exists sequence oid;
-- The most that "highest" has been before, which shows that a sequence was set back. Infinite if the table has become another.
alter table levada.reached add if not exists peak numeric;
-- A dump from before this table was made, if restored in place, leaves the later ids here.
delete from levada.reached using levada.meta where version < 30;

create or replace function levada.keep_reached(of_cut bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  insert into levada.kept select of_cut, name, attname, relation, attnum, highest, null, perhaps from levada.reached on conflict do nothing;
  update levada.computed c set horizons = horizons || jsonb_build_object(of_cut, null) where levada.is_exact(c.id);
end $$;

-- No tailer sees the rows of an unsynced table that foreign keys lead to, so its record is a sample of its sequence, and only
-- a lower bound. This samples those to which some synced tables refer directly, or for null all of them.
create or replace function levada.sample(referring text[]) returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '20ms' set jit = off as $$
declare
  referred constant oid[] := array(
    select confrelid from levada.sealed join pg_constraint on (conrelid, contype) = (relation, 'f') where name = any (referring));
begin
  if referring is null or referred <> '{}' then
    update levada.reached set highest = levada.drawn(sequence), peak = greatest(peak, highest)
    where case when (referring is null or relation = any (referred)) and has_sequence_privilege(sequence, 'select, usage')
      then abs(pg_sequence_last_value(sequence)::numeric) <> abs(highest) end;
  end if;
exception when others then
  null; -- a migration has a sequence, so levada.witness takes them one by one
end $$;

-- Takes what a tailer has delivered, as {table: {column: {Low, High}}}, or null for all that the synced tables have.
-- "sample" has it look for the unsynced tables too, which takes long if there are many.
create or replace function levada.witness(ids jsonb, sample boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = 0 set jit = off as $$
declare
  n record;
  was levada.reached;
  drawn numeric;
  seen numeric;
  anew boolean;
  peaks jsonb;
begin
  with former as (delete from levada.reached where ids is null returning *)
  select jsonb_object_agg(name || ' ' || attname, jsonb_build_object(relation, greatest(peak, highest))) into peaks from former;
  for n in
    with recursive referred(id) as (
      select relation from levada.sealed where sample or ids ? name
      union select confrelid from referred join pg_constraint on (conrelid, contype, conparentid) = (id, 'f', 0)
      where sample and confrelid not in (select relation from levada.sealed)),
    tables as (
      select coalesce(name, id::regclass::text) name, id relation from referred left join levada.sealed on relation = id
      where (ids ? name) is not false)
    select numbered.*, numbered.relation in (select relation from levada.sealed) synced
    from (select array_agg(name) names, array_agg(relation) relations from tables) listed, levada.numbered_in(names, relations) numbered
    where identifies and not cycles
  loop
    select * into was from levada.reached r where (r.name, r.attname) = (n.name, n.attname);
    seen := n.way * (ids->n.name->n.attname->case n.way when 1 then 'High' else 'Low' end)::numeric;
    begin
      set local lock_timeout = '20ms';
      drawn := levada.drawn(n.sequence);
      -- A delivered id may be an old row's, so it only raises a record that is exact and whose sequence has not been set back.
      anew := (drawn >= was.highest and was.perhaps < 'infinity') is not true;
      if anew and n.synced and levada.has_ordered_ids(n) then
        seen := coalesce(n.way * levada.ask_table(n.relation, format('select pg_catalog.%s(%I) from %s',
          case n.way when 1 then 'max' else 'min' end, n.attname, n.relation::regclass))::numeric, '-infinity');
      elsif (anew or seen is null) and has_sequence_privilege(n.sequence, 'select, usage') then
        seen := greatest(seen, drawn);
      end if;
      set local lock_timeout = 0;
    exception when others then -- a migration has the table, or has just changed it
      drawn := coalesce(was.highest, '-infinity');
      seen := coalesce(seen, 'infinity');
    end;
    continue when seen is null or drawn is null;
    if drawn >= was.highest then -- or the sequence has been set back
      drawn := greatest(was.highest, least(seen, drawn));
      seen := greatest(seen, nullif(was.perhaps, 'infinity'));
    else
      drawn := least(seen, drawn);
    end if;
    seen := case when n.synced then seen else 'infinity' end;
    n.sequence := case when not n.synced then n.sequence end;
    continue when (was.relation, was.highest, was.perhaps, was.sequence) is not distinct from (n.relation, drawn, seen, n.sequence::oid);
    insert into levada.reached values (n.name, n.attname, n.relation, n.attnum, drawn, seen, n.sequence,
      (select coalesce(had->>n.relation::oid::text, 'infinity')::numeric from jsonb_extract_path(peaks, n.name || ' ' || n.attname) had where had is not null))
    on conflict (name, attname) do update set (relation, attnum, highest, perhaps, sequence) = (n.relation, n.attnum, drawn, seen, n.sequence),
      peak = case when reached.relation = n.relation then greatest(reached.peak, reached.highest) else 'infinity' end;
  end loop;
end $$;

create or replace function levada.add_cut(history bigint, horizon xid = null) returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
  insert into levada.cut (at, history, horizon)
  select greatest(extract(epoch from clock_timestamp()) * 1e6, max(at) + 1), $1, coalesce($2, pg_current_xact_id()::xid) from levada.cut
  on conflict (history) do nothing returning at
$$;

-- A cut that an operator's command makes in a run.
create or replace function levada.add_cut_in(run bigint) returns bigint
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  made constant bigint := levada.add_cut(null);
begin
  update levada.cut set made_in = run where at = made;
  return made;
end $$;

create or replace function levada.next_xid(x xid) returns xid language sql immutable
return greatest((x::text::bigint + 1) % (2 ^ 32)::bigint, 3)::text::xid;

-- The horizon behind the latest transaction that is known to be from before a loss of commits, if no client has written since.
create or replace function levada.last_witness(known xid) returns xid
language sql stable set search_path = pg_catalog, pg_temp as $$
  select levada.next_xid(x) from (
    select known union all select xmin from levada.mark union all select xmin from levada.ledger
    union all select xmin from levada.reached) witnesses(x)
  where age(x) > 0 order by age(x) limit 1
$$;

-- How far this server had followed a run when it was promoted, if it was a standby while that run was still witnessed.
-- A server that started later may have replayed a run on restored files, and a later timeline may have come between.
create or replace function levada.followed(run bigint) returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
  select (pg_last_wal_replay_lsn() - '0/0')::bigint from levada.epoch
  where timeline + 1 = ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::int
    and exists (select from levada.mark where history = run and made > pg_postmaster_start_time())
$$;

-- The highest version that this database knows to have been delivered.
create or replace function levada.last_version() returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
  select greatest(0, (select last_value from levada.delivered), (select max(position) from levada.mark))
$$;

-- Ends the last run's row, and makes this one's. Postgres does not tell whether it has run in between, perhaps on restored
-- files and with the app inserting. So the last run reaches only as far as Levada has witnessed it.
create or replace function levada.begin_run(now bigint) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if exists (select from levada.cut where history = now) or levada.add_cut(now) is null then
    return;
  end if;
  perform levada.keep_reached(at) from levada.cut where history <> now and upto is null;
  update levada.cut c set
    upto = greatest(levada.last_version(), levada.followed(history)),
    horizon = coalesce(levada.last_witness(horizon), horizon)
  where history <> now and upto is null;
end $$;

-- The run whose end decides on what was seen in a history. One that this database lacks began after its backup was taken,
-- or is that of a standby, which may have started before any run was recorded.
create or replace function levada.run_of(seen_in bigint, known bigint) returns levada.cut
language sql stable set search_path = pg_catalog, pg_temp as $$
  select * from levada.cut where history = seen_in or upto is not null
    and at <= greatest(seen_in, known, (select min(at) from levada.cut where history is not null))
  order by history = seen_in desc, at desc limit 1
$$;

-- The cuts that lie between this database and the versions after "past", up to "until" if there is one.
-- A device that was told no line knows only when its run began. If that was before any run was recorded, it is judged as one of
-- the first recorded run: a history that parts from this one at that run's end has only higher versions.
-- The cut of the device's own run comes a second time, negated, if its "proven" holds for all the others. It does not
-- for a restore by an operator, or for a loss within that run, after which the run gave its ids again.
-- A device that knows a cut which this database lacks has followed another, perhaps in the same run. No cut is intact for that.
drop function if exists levada.cuts_since;
create function levada.cuts_since(seen_in bigint, known bigint) returns table (cut bigint, past bigint, until bigint)
language sql stable set search_path = pg_catalog, pg_temp as $$
  with own as (
    select * from levada.cut where history = seen_in
      or known = seen_in and seen_in < at and at = (select min(at) from levada.cut where history is not null)
    order by history = seen_in desc limit 1),
  later as (select * from levada.cut where history is null and at > known)
  select c.at,
    coalesce(case when known not in (0, seen_in) and not exists (select from levada.cut where at = known) then null
      when c.made_in = own.history then c.intact when c.intact is not null and own.at < c.at then own.upto end, -1),
    case when c.made_in = seen_in and known = seen_in then c.until end
  from later c left join own on true
  union all select at, case when at = (select at from own) or upto = x'7fffffffffffffff'::bigint then upto else -1 end, null
  from levada.run_of(seen_in, known) where upto is not null
  union all select -at, case when exists (table later) then -1 else upto end, null from own
  where history = seen_in and upto is not null and not exists (select from later
    where not by_tailer or later.at < (select min(at) from levada.cut where at > own.at and history is not null))
$$;

-- Runs a query of one value on one of the app's tables, whose indexes may need the app's search path.
create or replace function levada.ask_table(relation oid, query text) returns text
language plpgsql set search_path = pg_catalog, pg_temp set row_security = off set enable_seqscan = on set jit = off as $$
declare
  answer text;
begin
  begin
    execute query into answer;
  exception when syntax_error_or_access_rule_violation then
    perform set_config('search_path', levada.trusted_path(relation), true);
    execute query into answer;
  end;
  raise no_data_found; -- which gives back the table's locks, since thousands of tables may follow
exception when no_data_found then
  return answer;
end $$;

-- A test of whether a row is from before a transaction. Any row is from before null.
create or replace function levada.older_sql(horizon xid) returns text language sql immutable
return coalesce('pg_catalog.age(xmin) > pg_catalog.age(''' || horizon::text || '''::pg_catalog.xid)', 'true');

drop function if exists levada.is_text, levada.numbers_in, levada.ids_in_sql, levada.has_id_sql, levada.spells_lost_row;

-- Whether an index finds a column's highest id. "n" is a row of levada.numbered.
create or replace function levada.has_ordered_ids(n record) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return exists (select from pg_index where indrelid = n.relation and indisunique and indkey[0] = n.attnum);
end $$;

-- The highest id that a sequence may have given to a row from before a transaction, or null if none is above "known".
drop function if exists levada.highest_before(record, xid);
create or replace function levada.highest_before(n record, horizon xid, known numeric) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return n.way * levada.ask_table(n.relation, format('select %I from %s where %1$I %3$s and %4$s order by 1 %5$s limit 1',
    n.attname, n.relation::regclass,
    case when n.cycles then 'is not null' else concat(case n.way when 1 then '<= ' else '>= ' end, n.way * levada.drawn(n.sequence)) end,
    concat_ws(' and ', levada.older_sql(horizon), case when known > '-infinity' then
      format('%I %s %s', n.attname, case n.way when 1 then '>' else '<' end, n.way * known) end),
    case n.way when 1 then 'desc' end))::numeric;
end $$;

create or replace function levada.may_search(n record) returns boolean
language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  return levada.has_ordered_ids(n) or exists (select from levada.sealed where (name, relation) = (n.name, n.relation));
end $$;

-- Only where levada.reached had no exact record is the answer taken from the rows' age. A row that has been updated since
-- the cut then counts as lost. Nodes and writes wait for this, so they scan no unsynced table:
-- there the record stands, or else the sequence.
create or replace function levada.highest_kept(of_cut bigint, n record) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  k levada.kept;
begin
  select * into k from levada.kept where (cut, name, attname) = (of_cut, n.name, n.attname);
  if not found then
    select * into k from levada.kept where (cut, relation, attnum) = (of_cut, n.relation, n.attnum) order by highest limit 1;
  end if;
  if found and k.perhaps is null then
    return k.highest;
  elsif not found or n.cycles then
    select '-infinity', 'infinity' into k.highest, k.perhaps;
  elsif levada.drawn(n.sequence) < k.highest then -- it has been set back, perhaps before the cut
    k.highest := '-infinity';
  end if;
  if k.perhaps > k.highest and levada.may_search(n) then
    k.highest := greatest(k.highest, least(k.perhaps, coalesce(
      levada.highest_before(n, coalesce(k.horizon, (select horizon from levada.cut where at = of_cut)), k.highest), '-infinity')));
  elsif k.highest = '-infinity' then
    k.highest := least(k.perhaps, levada.drawn(n.sequence));
  end if;
  insert into levada.kept values (of_cut, n.name, n.attname, n.relation, n.attnum, k.highest, k.horizon)
  on conflict (cut, name, attname) do update set (relation, attnum, highest, perhaps) = (n.relation, n.attnum, k.highest, null)
  where kept.perhaps is not null;
  return k.highest;
end $$;

-- A row that is updated no longer shows that it came through a cut, so a node calls this before it takes writes.
create or replace function levada.note_kept() returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = '100ms' as $$
declare
  last constant bigint := (select max(at) from levada.cut where upto < x'7fffffffffffffff'::bigint);
  n record;
begin
  for n in select * from levada.numbered() where identifies and last is not null order by name, attname loop
    begin
      perform levada.highest_kept(last, n);
    exception when lock_not_available or syntax_error_or_access_rule_violation then
      null; -- the first write that needs it waits for it
    end;
  end loop;
end $$;

-- The highest id above "known" up to which all rows are from before a transaction, or null. An old row beyond a younger one
-- may have an id that the app chose, and so does not show how far the sequence had come.
create or replace function levada.end_of_older(n record, horizon xid, known numeric) returns numeric
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  drawn constant numeric := levada.drawn(n.sequence);
  before constant text := format('%I %s ', n.attname, case n.way when 1 then '<' else '>' end);
  since constant text := format('%s where %s', n.relation::regclass, concat_ws(' and ', before || (n.way * (drawn + 1))::text,
    case when known > '-infinity' then format('%I %s %s', n.attname, case n.way when 1 then '>' else '<' end, n.way * known) end));
begin
  if drawn <= known or not levada.has_ordered_ids(n) or not has_sequence_privilege(n.sequence, 'select, usage') then
    return null;
  end if;
  return n.way * levada.ask_table(n.relation, format(
    'select %1$I from %2$s and %3$s coalesce((select %1$I from %2$s and not %4$s order by 1 %5$s limit 1), %6$s) order by 1 %7$s limit 1',
    n.attname, since, before, levada.older_sql(horizon), case n.way when -1 then 'desc' end, n.way * (drawn + 1),
    case n.way when 1 then 'desc' end))::numeric;
end $$;

-- The record lags behind the rows. So a tailer finds the latest that came through the last run's end by their age, once, before
-- clients update them. That holds only for a device that saw this very run, since this database has the first part of that.
-- Another device may have seen a standby that lacked those rows, and gave their ids again.
create or replace function levada.prove_kept() returns void
language plpgsql set search_path = pg_catalog, pg_temp set lock_timeout = 0 set jit = off as $$
declare
  ended constant levada.cut := (select c from levada.cut c where upto is not null order by at desc limit 1);
  ids jsonb := '{}';
  n record;
begin
  if (ended.proven is null and age(ended.horizon) >= 0) is not true then
    return;
  end if;
  for n in
    select numbered.*, highest from levada.numbered() numbered join levada.kept using (relation, attnum)
    where cut = ended.at and identifies and not cycles and perhaps is distinct from 'infinity'
  loop
    begin
      set local lock_timeout = '20ms';
      ids := ids || jsonb_strip_nulls(jsonb_build_object(n.relation || ' ' || n.attnum, levada.end_of_older(n, ended.horizon, n.highest)));
      set local lock_timeout = 0;
    exception when others then
      null; -- a migration has the table, so the record stands
    end;
  end loop;
  update levada.cut set proven = ids where at = ended.at;
end $$;

-- Whether no id that was seen can be given again. The seal does not notice the restore of a table that clients do not write.
create or replace function levada.has_all_ids() returns boolean
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
  return not exists (
    with seen as (
      select name, attname, relation, greatest(peak, highest) highest from levada.reached
      union all select name, attname, relation, highest from levada.kept join levada.cut on at = kept.cut where intact is not null and until is null)
    select from levada.numbered() n left join seen s on (s.name, s.attname) = (n.name, n.attname collate "default")
    where case
      when n.computed then not exists (select from levada.computed c where (c.relation, c.attnum) = (n.relation, n.attnum) and not swapped)
      when not n.identifies then false
      when n.cycles then n.relation not in (select relation from levada.sealed where writable or name in (table levada.written))
      else levada.drawn(n.sequence) < s.highest or s.relation <> n.relation or not exists (table seen) end);
end $$;

-- The cut of a dump's restore, which has replaced all but some tables, or only their rows. "whole" says that the dump had
-- the schema levada. A dump makes a table's first key after its rows, so any later row is the app's. If no row is older, the
-- table was either empty or made beforehand, as by migrations. That matters only if the app has drawn ids since the restore.
-- A dump has no positions, so this cut stands for the end of the run in which it was made.
drop function if exists levada.cut_by_dump(bigint, oid[]);
create or replace function levada.cut_by_dump(now bigint, stayed oid[], whole boolean, replaced boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  made constant bigint := levada.add_cut_in(now);
  n record;
  keyed xid;
  r levada.reached;
begin
  update levada.cut set upto = x'7fffffffffffffff'::bigint where history <> now and upto is null;
  for n in select * from levada.numbered() where identifies or computed loop
    keyed := (
      select levada.next_xid(first) from unnest(n.relation || array(select p.relation from levada.parts(n.relation) p)) part,
        lateral (select xmin from pg_index where indrelid = part and indisunique order by age(xmin) desc limit 1) key(first)
      where n.relation <> all (stayed) order by age(first) limit 1);
    if n.computed then
      perform levada.cut_keys_by_dump(made, n, keyed, whole, replaced);
      continue;
    end if;
    select * into r from levada.reached where whole and (name, attname) = (n.name, n.attname);
    if keyed is not null and (replaced and (found or levada.is_drawn_from(n.sequence))
      or levada.may_search(n) and levada.highest_before(n, keyed, '-infinity') is not null)
    then
      insert into levada.kept
      values (made, n.name, n.attname, n.relation, n.attnum, coalesce(r.highest, '-infinity'), keyed, coalesce(r.perhaps, 'infinity'));
      perform levada.highest_kept(made, n);
    else
      insert into levada.kept values (made, n.name, n.attname, n.relation, n.attnum, coalesce(
        case when n.cycles and levada.may_search(n) then levada.highest_before(n, null, '-infinity')
        else levada.drawn(n.sequence) end, '-infinity'));
    end if;
  end loop;
  perform levada.forget_keys(id) from levada.computed where not horizons ? made::text;
  update levada.computed set swapped = false where swapped;
  delete from levada.reached; -- until the next epoch's slot is made
end $$;

-- An earlier release has only its marks to show its last run. If that has ended, later runs may have been lost.
insert into levada.cut (at, history, horizon)
select case history when extract(epoch from pg_postmaster_start_time()) * 1e6 then extract(epoch from now()) * 1e6 else history end, history, xmin
from levada.mark where not exists (table levada.cut) order by position desc limit 1;
