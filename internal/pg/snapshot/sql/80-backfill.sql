-- How many bytes Postgres prints for a value. It cannot print a jsonb that would take over 1 GB, which counts as that.
-- So does a text that it cannot convert to UTF-8.
create or replace function levada.printed_bytes(value anyelement) returns bigint
language plpgsql stable strict as $$
begin
  return pg_catalog.length(pg_catalog.convert_to(pg_catalog.format('%s', value), 'UTF8'));
exception when program_limit_exceeded or internal_error or character_not_in_repertoire or untranslatable_character then
  return 1 << 30;
end $$;

-- Ends a fill's statement at a row that has a value which is too long, if a column is named. Otherwise it gives null.
create or replace function levada.passable(oversized text, key text[], made xid) returns boolean
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
begin
  raise using errcode = 'LV002', message = jsonb_build_object('column', oversized, 'key', key, 'xmin', made::text);
end $$;

-- SQL for each column of a key: its value in the row t, the same from the texts in $1, and its operators. These name their
-- schema, which for an extension's type is one where others may create objects. A domain may lack the operators of its
-- base type, and a varchar has those of text.
create or replace function levada.key_parts(root oid, key_columns text[])
returns table (place bigint, own text, given text, equals text, exceeds text)
language sql stable set search_path = pg_catalog, pg_temp as $$
  with recursive typed(place, name, type) as (
    select place, attname, atttypid from unnest(key_columns) with ordinality k(name, place)
    join pg_attribute on (attrelid, attname) = (root, k.name::name)
    union all select place, name, typbasetype from typed join pg_type on oid = type and typtype = 'd')
  select place, format('t.%I::%I.%I', name, nspname, typname), format('$1[%s]::%I.%I', place, nspname, typname),
    format(' operator(%s.=) ', home), format(' operator(%s.>) ', home)
  from typed join pg_type t on t.oid = coalesce(nullif(type, 'varchar'::regtype), 'text'::regtype) and typtype <> 'd'
  join pg_namespace n on n.oid = typnamespace, coalesce((
    select oprnamespace::regnamespace::text from pg_opclass
    join pg_amop on (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, t.oid, t.oid, 5)
    join pg_operator o on o.oid = amopopr
    where opcdefault and opcintype = t.oid and opcmethod = (select oid from pg_am where amname = 'btree')), 'pg_catalog') home
$$;

-- SQL for a table's first keys after the one in $1, or from its start, as columns k1, k2 and so on. A comparison of rows
-- would find all its operators in one schema. So each column has a scan of its own, in which those before it are fixed.
create or replace function levada.next_keys(root oid, key_columns text[], from_start boolean, most int) returns text
language sql stable set search_path = pg_catalog, pg_temp as $$
  with parts as (select * from levada.key_parts(root, key_columns)),
  conditions(condition) as (
    select 'true' where from_start
    union all select concat_ws(' and ', (
      select string_agg(own || equals || given, ' and ') from parts where place < p.place), own || exceeds || given)
    from parts p where not from_start)
  select string_agg(format('(select %s from %s t where %s order by %s limit %s)', list, root::regclass, condition, names, most),
    ' union all ') || case when count(*) > 1 then format(' order by %s limit %s', names, most) else '' end
  from conditions, (
    select string_agg(own || ' k' || place, ', ' order by place), string_agg('k' || place, ', ' order by place) from parts
  ) p(list, names) group by names
$$;

-- Puts the next rows of a table in the WAL, and those that were missed. They stay locked until the commit, so the
-- stream has them as they are at exactly that version. It is all one statement: a caller that freezes holds no lock.
-- The keys are chosen before locking, because a row that we wait for may come back under another key.
-- oversize is SQL for the name of a column that is too long in the row t. Such a row is returned as the obstacle, and
-- is not read again until it has changed. path is as levada.trusted_path gives it.
drop function if exists levada.fill_next;
create function levada.fill_next(
  of_epoch text, of_birth bigint, of_name text, root oid, select_list text, key_columns text[], most int,
  oversize text, path text default null, out taken int, out bytes int, out at_end boolean, out obstacle jsonb)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
declare
  progress levada.fill;
  texts text; -- SQL for the key of the row t, as text
  is_given text; -- for whether that key is the one in $1
  is_chosen text; -- or that of k, a row of levada.next_keys
  chosen text; -- for the key of k
  chosen_texts text;
  source text;
  made text;
  bound text[];
  chunk bytea;
  more bytea;
  straggler text[];
begin
  perform set_config('search_path', path, true) where path is not null;
  select string_agg(own || '::text', ', ' order by place), string_agg(own || equals || given, ' and '),
    string_agg(own || equals || 'k.k' || place, ' and '), string_agg('k.k' || place, ', ' order by place),
    string_agg('k.k' || place || '::text', ', ' order by place)
  into texts, is_given, is_chosen, chosen, chosen_texts from levada.key_parts(root, key_columns);
  source := format('select case when levada.passable(%1$s, array[%2$s], t.xmin) is null then record_send(row(%3$s)) end r
    from %4$s t',
    oversize, texts, select_list, root::regclass);
  select 0, 0, false into taken, bytes, at_end;
  select f.obstacle into obstacle from levada.fill f where (epoch, birth) = (of_epoch, of_birth);
  if obstacle ? 'failure' then
    obstacle := null;
  elsif obstacle is not null then
    execute format('select t.xmin::text from %s t where %s', root::regclass, is_given)
    into made using array(select jsonb_array_elements_text(obstacle->'key'));
    if obstacle->>'xmin' = made then
      return;
    elsif obstacle->>'column' = '' then -- copies have meanwhile left out every row that is too long as a whole
      update levada.fill set after = null, ended = false where (epoch, birth) = (of_epoch, of_birth);
    end if;
    obstacle := null;
  end if;
  insert into levada.fill as f (epoch, birth, name) values (of_epoch, of_birth, of_name)
  on conflict (epoch, birth) do update set obstacle = null returning * into progress;
  begin
    if not progress.ended then
      execute format('with k as (%s) select (select array[%s] from k order by %s offset %s limit 1), string_agg(r, %L), count(*)
        from (%s join k on %s for share of t) t', levada.next_keys(root, key_columns, progress.after is null, most),
        chosen_texts, chosen, most - 1, '', source, is_chosen)
      into bound, chunk, taken using progress.after;
      update levada.fill set after = bound, ended = bound is null, rows = rows + taken
      where (epoch, birth) = (of_epoch, of_birth) returning * into progress;
    end if;
    chunk := coalesce(chunk, '');
    for straggler in
      delete from levada.missed where id in (select id from levada.missed where birth = of_birth limit most) returning key
    loop
      execute format('%s where %s for share', source, is_given) into more using straggler;
      chunk := chunk || coalesce(more, '');
    end loop;
  exception when sqlstate 'LV002' then
    update levada.fill f set obstacle = sqlerrm::jsonb || jsonb_build_object(
      'table', of_name, 'converted', getdatabaseencoding() <> 'UTF8')
    where (epoch, birth) = (of_epoch, of_birth) returning f.obstacle into obstacle;
    return;
  end;
  if most > 1 and length(chunk) > 32 << 20 then -- the caller asks for half as many
    raise program_limit_exceeded using message = format('%s rows are too long for one chunk', taken);
  end if;
  bytes := length(chunk);
  at_end := progress.ended;
  perform pg_logical_emit_message(true, format('levada.fill %s %s', of_epoch, of_birth), chunk);
end $$;
