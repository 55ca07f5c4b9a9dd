-- next_write ends one write of a transaction, as a commit would, so that the next finds constraints and settings as in a new
-- transaction. What the rules have noted is kept, for so many of them. It fails where it could not undo everything.
CREATE OR REPLACE FUNCTION levada.next_write(rules int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  names   text[] := '{levada.immediate,levada.committing,levada.written,levada.ids,levada.snapshot,synchronous_commit}';
  kept    text[] := '{}';
  name    text;
  unused  text;
BEGIN
  IF levada.awaits_commit() THEN
    RAISE 'levada: a deferred trigger may count on a commit of its own';
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
  SET LOCAL search_path = pg_catalog, pg_temp;
  RESET ROLE;
  IF pg_my_temp_schema() <> 0 THEN
    RAISE 'levada: a temporary table may have to end with its write';
  ELSIF coalesce(current_setting('levada.immediate', true), '') = '' THEN
    unused := set_config('levada.immediate', levada.initially_immediate(), true);
  END IF;
  SET CONSTRAINTS ALL DEFERRED;
  IF current_setting('levada.immediate') <> ' ' THEN
    EXECUTE 'SET CONSTRAINTS ' || current_setting('levada.immediate') || ' IMMEDIATE';
  END IF;
  FOR n IN 0..rules - 1 LOOP
    names := names || ('levada.page_' || n);
    FOR page IN 1..coalesce(nullif(current_setting('levada.page_' || n, true), ''), '1')::int LOOP
      names := names || ('levada.relied_' || n || '_' || page);
    END LOOP;
  END LOOP;
  FOREACH name IN ARRAY names LOOP
    kept := kept || current_setting(name, true);
  END LOOP;
  RESET ALL;
  SET search_path = pg_catalog, pg_temp;
  FOR i IN 1..cardinality(names) LOOP
    unused := CASE WHEN kept[i] <> '' THEN set_config(names[i], kept[i], true) END;
  END LOOP;
END $$;

-- awaits_commit says whether the transaction may have written a table on which the app has a deferrable trigger.
CREATE OR REPLACE FUNCTION levada.awaits_commit() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  tables pg_catalog.text := pg_catalog.current_setting('levada.committing', true);
  id     pg_catalog.oid;
BEGIN
  IF (tables OPERATOR(pg_catalog.<>) '') IS NOT TRUE THEN
    tables := pg_catalog.set_config('levada.committing', levada.deferring_tables()::pg_catalog.text, true);
  END IF;
  FOREACH id IN ARRAY tables::pg_catalog.oid[] LOOP
    IF levada.may_have_written(id) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION levada.deferring_tables() RETURNS oid[] LANGUAGE sql
RETURN ARRAY(SELECT DISTINCT conrelid FROM pg_constraint WHERE contype = 't' AND condeferrable AND connamespace::regnamespace::text <> 'levada');

-- The counts may include those of the connection's last few transactions.
CREATE OR REPLACE FUNCTION levada.may_have_written(id oid) RETURNS boolean LANGUAGE sql
RETURN pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0
  OR NOT current_setting('track_counts')::boolean;

-- initially_immediate lists the constraints that could be deferred and at first are not, or returns a space. SET CONSTRAINTS
-- goes by names, which constraints can share.
CREATE OR REPLACE FUNCTION levada.initially_immediate() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  list   text;
  shared boolean;
BEGIN
  SELECT string_agg(format('%s.%I', connamespace::regnamespace, conname), ', '), bool_or(mixed) INTO list, shared FROM (
    SELECT connamespace, conname, bool_or(condeferred) AS mixed FROM pg_constraint
    WHERE condeferrable AND NOT pg_is_other_temp_schema(connamespace) GROUP BY 1, 2 HAVING NOT bool_and(condeferred)) named;
  IF shared THEN
    RAISE 'levada: a constraint that is deferred has the name of one that is not';
  END IF;
  RETURN coalesce(list, ' ');
END $$;
