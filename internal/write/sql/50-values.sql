-- use_path changes the search path once a statement's names are bound. It claims to be immutable so that the planner calls
-- it, since the planner also reads the bodies of the app's SQL functions, which may need that path.
CREATE OR REPLACE FUNCTION levada.use_path(path text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN pg_catalog.set_config('search_path', path, true) IS NOT NULL;
END $$;

-- text_of prints a value so that it reads back as the same, which the session's styles need not do: they may abbreviate a
-- time zone, or cut a float short. The app's triggers and defaults keep those styles.
CREATE OR REPLACE FUNCTION levada.text_of(value anyelement) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET datestyle = ISO SET extra_float_digits = 1 AS $$
BEGIN
  RETURN value::text;
END $$;

-- read_as reads what text_of has printed, as the type of a sample.
CREATE OR REPLACE FUNCTION levada.read_as(printed text, sample anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN pg_catalog.textout(printed); -- so that no cast of the app's is taken
END $$;

-- text_of for the constants in a default, and in a trigger's definition.
CREATE OR REPLACE FUNCTION levada.default_text(expression pg_node_tree, target oid) RETURNS text
LANGUAGE sql STABLE SET datestyle = ISO SET extra_float_digits = 1 RETURN pg_get_expr(expression, target);

CREATE OR REPLACE FUNCTION levada.trigger_text(id oid) RETURNS text
LANGUAGE sql STABLE SET datestyle = ISO SET extra_float_digits = 1 RETURN pg_get_triggerdef(id);

-- draw_default returns the text of what an insert would give a column. It runs in the app's path, as the default would.
CREATE OR REPLACE FUNCTION levada.draw_default(target regclass, name text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  made pg_catalog.text;
BEGIN
  EXECUTE levada.draw_default_sql(target, name) INTO made;
  RETURN made;
END $$;

-- default_of returns the expression of a column's default, or of a generated column.
CREATE OR REPLACE FUNCTION levada.default_of(target regclass, name text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT coalesce(levada.default_text(adbin, adrelid), levada.default_text(typdefaultbin, 0),
    CASE WHEN attidentity <> '' THEN format('pg_catalog.nextval(%L::pg_catalog.regclass)', pg_get_serial_sequence(target::text, attname)) END, 'NULL')
  FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
  WHERE attrelid = target AND attname = name);

CREATE OR REPLACE FUNCTION levada.draw_default_sql(target regclass, name text) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT format('SELECT levada.text_of((%s)::%s)', levada.default_of(target, name),
    format_type(atttypid, CASE WHEN typcategory IN ('N', 'D', 'T') THEN atttypmod ELSE -1 END)) -- a cast would cut a long text
  FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = target AND attname = name);

-- rounded returns a value as a column would store it, or as it is if it does not fit: an error would tell a stranger
-- that no hidden row has ended the check before.
CREATE OR REPLACE FUNCTION levada.rounded(INOUT value anyelement, target regclass, name text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT typtype = 'c' FROM pg_type WHERE oid = pg_typeof(value)) THEN
    RETURN; -- it has no precision, and INTO would fill its fields
  END IF;
  EXECUTE (SELECT 'SELECT $1::' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = target AND attname = name)
  INTO value USING value;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- before_row returns the triggers that may change a table's row as it is inserted, or else as it is updated.
CREATE OR REPLACE FUNCTION levada.before_row(target regclass, inserts boolean)
RETURNS TABLE (oid oid, tgrelid oid, tgparentid oid, tgenabled "char", language name, source text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN -- in SQL, it would be planned at each call
  RETURN QUERY SELECT t.oid, t.tgrelid, t.tgparentid, t.tgenabled, lanname, prosrc
  FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
  WHERE tgtype & 3 = 3 AND tgtype & CASE WHEN inserts THEN 4 ELSE 16 END <> 0 AND t.tgenabled <> 'D'
    AND t.tgrelid = ANY(ARRAY(SELECT relid::oid FROM pg_partition_tree(target)) || target::oid);
END $$;

CREATE OR REPLACE FUNCTION levada.has_before_row(target regclass, inserts boolean) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM levada.before_row(target, inserts));

-- unpacking returns the SQL for the names of a packed row's columns, and for their values if that row is $1.
CREATE OR REPLACE FUNCTION levada.unpacking(target regclass, packed jsonb, OUT names text, OUT given text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT string_agg(quote_ident(attname), ', '),
    string_agg(format('pg_catalog.jsonb_object_field_text($1, %L)::%s', attname, format_type(atttypid, -1)), ', ')
  FROM pg_attribute WHERE attrelid = target AND packed ? attname
$$;

-- packing returns the SQL that packs some columns of a row.
CREATE OR REPLACE FUNCTION levada.packing(alias text, wanted text[]) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT format('pg_catalog.jsonb_object(ARRAY[%s])', string_agg(format('%L, levada.text_of(%s.%1$I)', name, alias), ', '))
  FROM unnest(wanted) name);

CREATE OR REPLACE FUNCTION levada.throw_row(packed jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE no_data_found USING MESSAGE = packed, CONSTRAINT = 'levada row';
END $$;

-- making_way returns the SQL that deletes the rows with which the row $2 clashes where ON CONFLICT cannot tell, or NULL.
-- It deletes none if the app's code would run for each, and so count them.
CREATE OR REPLACE FUNCTION levada.making_way(target regclass) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH family AS (SELECT relid::oid FROM pg_partition_tree(target) UNION SELECT target)
  SELECT format('DELETE FROM %s WHERE (%s) AND ctid OPERATOR(pg_catalog.=) '
      'ANY(ARRAY(SELECT ctid FROM %1$s WHERE %2$s LIMIT 1000 FOR UPDATE SKIP LOCKED))',
    target, string_agg(DISTINCT concat_ws(' AND ', clash, '(' || levada.default_text(indpred, indrelid) || ')'), ' OR '))
  FROM pg_index LEFT JOIN pg_constraint ON (conindid, contype) = (indexrelid, 'x'), LATERAL (
    SELECT string_agg(format('(%s) %s (SELECT %1$s FROM pg_catalog.unnest(ARRAY[$2::%3$s]))', pg_get_indexdef(indexrelid, place, false),
      coalesce('OPERATOR(' || oprnamespace::regnamespace || '.' || oprname || ')', '='), target), ' AND ') AS clash
    FROM generate_series(1, indnkeyatts) place LEFT JOIN pg_operator o ON o.oid = conexclop[place]) keys
  WHERE indrelid IN (TABLE family)
    AND (indisexclusion OR indisunique AND (EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target)
      OR indrelid <> target AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = indexrelid)))
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TABLE family) AND tgtype & 9 = 9
      AND (tgtype & 2 = 2 OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target AND ev_type = '3')))
    AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target AND ev_type = '4')
  HAVING count(*) > 0
$$;

-- real_row returns the wanted columns of a new row as the table's own defaults and BEFORE triggers make it, or NULL if that cannot
-- be seen. ON CONFLICT shows a duplicate, but only of one unique index. So this tries them all, whichever has the duplicate, and
-- undoes each try. The last makes way for the row that is expected, whose text is given. It ends before any AFTER trigger runs.
DROP FUNCTION IF EXISTS levada.real_row(regclass, jsonb, text[], text);
CREATE OR REPLACE FUNCTION levada.real_row(target regclass, packed jsonb, wanted text[], apps_path text, expected text)
RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text;
  thrown  text;
  seen    jsonb;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT format('INSERT INTO %s AS r (%s) OVERRIDING SYSTEM VALUE SELECT %s ON CONFLICT (%s) %s DO UPDATE SET %I = DEFAULT '
        'WHERE levada.throw_row(%s) RETURNING levada.throw_row(%s)', target, names, given,
      (SELECT string_agg('(' || pg_get_indexdef(indexrelid, place, false) || ')', ', ') FROM generate_series(1, indnkeyatts) place),
      'WHERE ' || levada.default_text(indpred, indrelid), (SELECT min(name) FROM jsonb_object_keys(packed) name),
      levada.packing('excluded', wanted), levada.packing('r', wanted))
    FROM pg_index, levada.unpacking(target, packed) WHERE indrelid = target AND indisunique AND indimmediate
    UNION ALL
    SELECT format('%s INSERT INTO %s AS r (%s) OVERRIDING SYSTEM VALUE SELECT %s %s RETURNING levada.throw_row(%s)',
      CASE WHEN ruled THEN way || ';' ELSE 'WITH gone AS (' || way || ' RETURNING 1)' END, target, names, given,
      CASE WHEN NOT ruled AND way IS NOT NULL THEN 'FROM (SELECT pg_catalog.count(*) FROM gone) g (n) WHERE n IS NOT NULL' END,
      levada.packing('r', wanted))
    FROM levada.unpacking(target, packed), levada.making_way(target) way,
      (SELECT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = target AND ev_type = '3')) r (ruled)) -- which allows no WITH
  LOOP
    BEGIN
      PERFORM set_config('search_path', apps_path, true);
      EXECUTE command USING packed, expected;
      RAISE no_data_found; -- a trigger has skipped the row
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS thrown = CONSTRAINT_NAME;
      IF thrown = 'levada row' THEN
        seen := SQLERRM;
      END IF;
    END;
  END LOOP;
  RETURN seen;
END $$;

-- with_triggers returns the texts of the wanted columns as a table's defaults and BEFORE triggers make them of the given
-- ones, in an insert or else in an update of the stored row. Postgres does not show a row that it refuses, so this writes to
-- a stand-in that has no constraints, and undoes all that. It returns no row if there is no trigger, if that fails, or if a
-- trigger could tell the stand-in from the table. An update that moves a row to another partition also inserts it.
-- No search of a trigger's source finds every way to tell them apart, so it also returns the row on the real table, if that can
-- be seen. The stand-in's has the key "". A caller that compares the written row afterwards may ask for a guess, and gets one of them.
-- If it fails with the SQLSTATE in the setting levada.failure, it raises that error, which owes nothing to the table's rows.
DROP FUNCTION IF EXISTS levada.with_triggers(regclass, jsonb, text[], text), levada.before_insert(regclass),
  levada.with_triggers(regclass, jsonb, text[], text, text);
CREATE OR REPLACE FUNCTION levada.with_triggers(
  target regclass, packed jsonb, wanted text[], apps_path text, stored text = NULL, guess boolean = false)
RETURNS SETOF jsonb LANGUAGE plpgsql ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  inserts  CONSTANT boolean := stored IS NULL;
  stand_in text := 'pg_temp."levada stand-in"';
  kind     text := 'TEMPORARY';
  command  text;
  made     jsonb;
  whole    text;
  seen     jsonb;
BEGIN
  IF NOT guess AND (NOT EXISTS (SELECT FROM levada.before_row(target, inserts)) OR EXISTS (
    SELECT FROM levada.before_row(target, inserts) t
    WHERE source ~* E'(tg_|td\\W+)(relid|table_schema)'
      OR t.tgrelid <> target AND (t.tgparentid = 0 OR source ~* E'(tg_|td\\W+)(relname|table_name)'))
    OR NOT inserts AND EXISTS (SELECT FROM levada.before_row(target, true) t WHERE t.tgrelid <> target))
  THEN
    RETURN;
  END IF;
  -- Under the table's own name, a temporary table would hide the real one from the triggers. No path has this schema.
  IF NOT has_database_privilege(current_database(), 'TEMPORARY') OR EXISTS (
    SELECT FROM levada.before_row(target, inserts) WHERE source ~* E'(tg_|td\\W+)(relname|table_name)')
  THEN
    EXECUTE format('CREATE SCHEMA "levada stand-in %s"', pg_backend_pid());
    SELECT format('"levada stand-in %s".%I', pg_backend_pid(), relname) INTO stand_in FROM pg_class WHERE oid = target;
    kind := 'UNLOGGED'; -- a publication FOR ALL TABLES would forbid updates of any other table that has no key
  END IF;
  EXECUTE format('CREATE %s TABLE %s (LIKE %s INCLUDING DEFAULTS INCLUDING GENERATED)', kind, stand_in, target);
  FOR command IN
    SELECT format('ALTER TABLE %s ', stand_in) || string_agg(format('ALTER %I DROP NOT NULL', attname) || CASE attidentity
      WHEN '' THEN '' ELSE format(', ALTER %I SET DEFAULT nextval(%L)', attname, pg_get_serial_sequence(target::text, attname)) END, ', ')
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND attnotnull AND NOT attisdropped HAVING count(*) > 0
    UNION ALL
    SELECT format('INSERT INTO %s (%s) SELECT %2$s FROM unnest(ARRAY[$1::%s])', stand_in, string_agg(quote_ident(attname), ', '), target)
    FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND attgenerated = '' AND NOT attisdropped HAVING NOT inserts
    UNION ALL
    SELECT replace(levada.trigger_text(t.oid), format(' ON %s FOR EACH ROW', target), format(' ON %s FOR EACH ROW', stand_in))
    FROM levada.before_row(target, inserts) t WHERE t.tgrelid = target AND t.tgenabled <> 'R'
  LOOP
    EXECUTE command USING stored;
  END LOOP;

  SELECT format(CASE WHEN inserts THEN 'INSERT INTO %s AS r (%s) SELECT %s' ELSE 'UPDATE %s r SET (%s) = ROW(%s)' END, stand_in, names, given)
    || ' RETURNING ' || levada.packing('r', wanted) || ', levada.text_of(r.*)'
  INTO command FROM levada.unpacking(target, packed);
  PERFORM set_config('search_path', apps_path, true);
  EXECUTE command INTO made, whole USING packed;
  RAISE no_data_found;
EXCEPTION WHEN OTHERS OR assert_failure THEN
  IF guess OR made IS NOT NULL THEN
    seen := CASE WHEN inserts THEN levada.real_row(target, packed, wanted, apps_path, whole) END;
    RETURN QUERY SELECT one FROM unnest(CASE WHEN guess THEN ARRAY[coalesce(seen, made)] ELSE ARRAY[seen, made || '{"": true}'] END) one
      WHERE one IS NOT NULL;
  ELSIF SQLSTATE = current_setting('levada.failure', true) THEN
    RAISE;
  END IF;
END $$;

-- with_defaults returns the texts of a new row's wanted columns, as Postgres would make them of the given ones and the defaults.
-- It returns no row if one of those fails, or if a trigger may make others. What it returns fits its column.
CREATE OR REPLACE FUNCTION levada.with_defaults(
  target regclass, packed jsonb, wanted text[], despite_triggers boolean, apps_path text)
RETURNS SETOF jsonb LANGUAGE plpgsql ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  needed   record;
  known    text;
  made     text;
  complete boolean := false;
BEGIN
  IF NOT despite_triggers AND EXISTS (SELECT FROM levada.before_row(target, true)) THEN
    RETURN;
  END IF;
  FOR needed IN
    SELECT attname, format_type(atttypid, atttypmod) AS type,
      CASE WHEN packed ? attname THEN quote_ident(attname) ELSE levada.default_of(target, attname) END AS source
    FROM pg_catalog.pg_attribute
    WHERE attrelid = target AND attname = ANY(wanted) ORDER BY attgenerated <> ''
  LOOP
    SELECT string_agg(format('pg_catalog.jsonb_object_field_text($1, %L)::%s AS %1$I', attname, format_type(atttypid, atttypmod)), ', ') INTO known
    FROM pg_catalog.pg_attribute WHERE attrelid = target AND attname = ANY(wanted) AND packed ? attname;
    EXECUTE format('SELECT CASE WHEN levada.use_path($2) THEN levada.text_of((%s)::%s) END FROM (SELECT %s) known',
      needed.source, needed.type, known)
    INTO made USING packed, apps_path;
    SET LOCAL search_path = pg_catalog, pg_temp;
    packed := packed || jsonb_build_object(needed.attname, made);
  END LOOP;
  complete := true;
  RAISE no_data_found; -- undoes what the defaults have done, such as counting in a table
EXCEPTION WHEN OTHERS OR assert_failure THEN
  IF complete THEN
    RETURN NEXT packed - ARRAY(SELECT name FROM jsonb_object_keys(packed) name WHERE name <> ALL(wanted));
  END IF;
END $$;
