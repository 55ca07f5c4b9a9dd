-- runs_code says whether a change of a table may run the app's code, which can use any other table. It is volatile, so that it
-- sees a migration for whose lock the statement has waited. A partition's triggers are not its parent's, so any parent counts.
CREATE OR REPLACE FUNCTION levada.runs_code(target regclass, verb text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT relkind <> 'r' OR relhassubclass OR relhasrules FROM pg_class WHERE oid = target)
    OR EXISTS (
      SELECT FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid = target AND tgtype & CASE verb WHEN 'insert' THEN 4 WHEN 'delete' THEN 8 WHEN 'update' THEN 16 ELSE 20 END <> 0
        AND (NOT tgisinternal OR proname !~ '^(RI_FKey_(check|noaction|restrict)_|unique_key_recheck$)'))
    OR verb <> 'delete' AND EXISTS (
      SELECT FROM levada.table_parts(target) JOIN pg_depend calls ON (calls.classid, calls.objid) = (class, id)
        JOIN pg_proc p ON p.oid = calls.refobjid
      WHERE calls.refclassid = 'pg_proc'::regclass
        AND provolatile <> 'i' AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')));
END $$;

-- table_parts lists a table, its columns' types, and the defaults and constraints of those. Built-in types have no dependencies.
CREATE OR REPLACE FUNCTION levada.table_parts(target regclass) RETURNS TABLE (class oid, id oid) LANGUAGE sql STABLE AS $$
  WITH RECURSIVE holders (class, id) AS (
    SELECT 'pg_class'::regclass::oid, target::oid
    UNION SELECT refclassid, refobjid FROM holders JOIN pg_depend ON (classid, objid) = (class, id)
    WHERE refclassid = 'pg_type'::regclass)
  TABLE holders
  UNION ALL SELECT classid, objid FROM holders JOIN pg_depend ON (refclassid, refobjid) = (class, id)
  WHERE classid IN ('pg_attrdef'::regclass, 'pg_constraint'::regclass)
$$;

-- is_active says whether a change could tell that its transaction has other writes: it runs the app's code, has a check that can be
-- deferred, or stores something of the transaction's. The defaults of the columns that it gives play no part.
DROP FUNCTION IF EXISTS levada.is_active(regclass, text), levada.is_inert(regclass, text);
CREATE OR REPLACE FUNCTION levada.is_active(target regclass, verb text, given name[] = '{}') RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN levada.runs_code(target, CASE verb WHEN 'delete' THEN verb ELSE 'upsert' END)
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgdeferrable AND tgtype & CASE verb WHEN 'delete' THEN 8 ELSE 20 END <> 0)
    OR verb NOT IN ('delete', 'update') AND EXISTS (
      SELECT FROM levada.table_parts(target) WHERE levada.may_read_transaction(CASE class
        WHEN 'pg_attrdef'::regclass THEN (SELECT adbin::text FROM pg_attrdef WHERE oid = id AND (adrelid, adnum) NOT IN (
          SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = target AND attname = ANY(given)))
        WHEN 'pg_type'::regclass THEN (SELECT typdefaultbin::text FROM pg_type WHERE oid = id) END));
END $$;

-- The next two are immutable as path_once is, so a prepared statement asks only after its table has been altered. A foreign key
-- reads another table with no code, but it cannot come to name a replaced one without such a change. So both check every seal.
CREATE OR REPLACE FUNCTION levada.is_inert(target regclass, verb text, given name[] = '{}') RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM levada.expect_tables(may_be_gone => true);
  RETURN NOT levada.is_active(target, verb, given);
END $$;

CREATE OR REPLACE FUNCTION levada.may_use_others(target regclass, verb text) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM levada.expect_tables(may_be_gone => true);
  RETURN levada.runs_code(target, verb);
END $$;

-- finish_sealed ends a write that may have used any table. Its deferred triggers run first, as in levada.finish.
CREATE OR REPLACE FUNCTION levada.finish_sealed() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS ALL IMMEDIATE;
  PERFORM levada.expect_tables(may_be_gone => true);
END $$;

-- may_read_transaction takes a default as Postgres has parsed it. What is fixed for a transaction, such as its time or its id,
-- comes from a stable function or from a kind of node that is not listed here.
CREATE OR REPLACE FUNCTION levada.may_read_transaction(tree text) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (
    SELECT FROM regexp_matches(tree, '[{]([A-Z_]+)', 'g') node
    WHERE node[1] NOT IN ('CONST', 'VAR', 'FUNCEXPR', 'OPEXPR', 'RELABELTYPE', 'COERCETODOMAIN', 'ARRAY', 'ARRAYEXPR', 'COALESCE', 'COALESCEEXPR'))
  OR EXISTS (
    SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') called JOIN pg_proc ON oid = called[1]::oid WHERE provolatile = 's');
