-- is_inert says whether an insert, an update or a delete cannot tell that its transaction has other writes. It runs none of the
-- app's code, changes no other table, and stores nothing of the transaction's. The checks of foreign keys may run, unless they
-- can be deferred. It is immutable as path_once is.
CREATE OR REPLACE FUNCTION levada.is_inert(target regclass, verb text) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NOT levada.is_active(target, verb);
END $$;

-- It is volatile, so that it sees a migration for whose lock the statement has waited.
CREATE OR REPLACE FUNCTION levada.is_active(target regclass, verb text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT relkind <> 'r' OR relhassubclass OR relhasrules FROM pg_class WHERE oid = target)
    OR EXISTS (
      SELECT FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid = target AND tgtype & CASE verb WHEN 'delete' THEN 8 ELSE 20 END <> 0
        AND (tgdeferrable OR NOT tgisinternal OR proname !~ '^RI_FKey_(check|noaction|restrict)_'))
    OR verb <> 'delete' AND EXISTS (
      WITH RECURSIVE holders (class, id) AS ( -- the table and its columns' types; built-in ones have no dependencies
        SELECT 'pg_class'::regclass::oid, target::oid
        UNION SELECT refclassid, refobjid FROM holders JOIN pg_depend ON (classid, objid) = (class, id)
        WHERE refclassid = 'pg_type'::regclass),
      parts (class, id) AS (
        TABLE holders
        UNION ALL SELECT classid, objid FROM holders JOIN pg_depend ON (refclassid, refobjid) = (class, id)
        WHERE classid IN ('pg_attrdef'::regclass, 'pg_constraint'::regclass))
      SELECT FROM parts JOIN pg_depend calls ON (calls.classid, calls.objid) = (class, id) JOIN pg_proc p ON p.oid = calls.refobjid
      WHERE calls.refclassid = 'pg_proc'::regclass
        AND provolatile <> 'i' AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
      UNION ALL
      SELECT FROM parts WHERE verb <> 'update' AND levada.may_read_transaction(CASE class
        WHEN 'pg_attrdef'::regclass THEN (SELECT adbin::text FROM pg_attrdef WHERE oid = id)
        WHEN 'pg_type'::regclass THEN (SELECT typdefaultbin::text FROM pg_type WHERE oid = id) END));
END $$;

-- may_read_transaction takes a default as Postgres has parsed it. What is fixed for a transaction, such as its time or its id,
-- comes from a stable function or from a kind of node that is not listed here.
CREATE OR REPLACE FUNCTION levada.may_read_transaction(tree text) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (
    SELECT FROM regexp_matches(tree, '[{]([A-Z_]+)', 'g') node
    WHERE node[1] NOT IN ('CONST', 'VAR', 'FUNCEXPR', 'OPEXPR', 'RELABELTYPE', 'COERCETODOMAIN', 'ARRAY', 'ARRAYEXPR', 'COALESCE', 'COALESCEEXPR'))
  OR EXISTS (
    SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') called JOIN pg_proc ON oid = called[1]::oid WHERE provolatile = 's');
