-- A trigger can change a column of a conditional write's row, as one that keeps updated_at does. The device's next writes were made
-- before it could know. So this has the hashes of the values that one client may show for one cell, while the row is as that client
-- has left it. See sqlgen/condition.go.
CREATE TABLE IF NOT EXISTS levada.own_cell (
  cell bytea PRIMARY KEY, version xid NOT NULL, shown int8[] NOT NULL, touched timestamptz NOT NULL DEFAULT now());
DO $$
BEGIN
  IF to_regclass('levada.own_cell_touched') IS NULL THEN -- IF NOT EXISTS would wait for the table's writers
    CREATE INDEX own_cell_touched ON levada.own_cell (touched);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION levada.cell_hash(name text) RETURNS bytea LANGUAGE sql STABLE RETURN sha256(convert_to(name, 'UTF8'));
CREATE OR REPLACE FUNCTION levada.value_hash(value text) RETURNS int8 LANGUAGE sql IMMUTABLE
RETURN hashtextextended(quote_nullable(value) COLLATE "C", 0);

-- review_cell forgets a cell whose row has had another writer since.
CREATE OR REPLACE FUNCTION levada.review_cell(name text, writer xid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  DELETE FROM levada.own_cell WHERE cell = levada.cell_hash(name) AND NOT version = writer;
END $$;

CREATE OR REPLACE FUNCTION levada.may_show(name text, value text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM levada.own_cell WHERE cell = levada.cell_hash(name) AND levada.value_hash(value) = ANY(shown));
END $$;

-- note_cell follows a write. If that has given the cell a value, the device shows no earlier one any more.
CREATE OR REPLACE FUNCTION levada.note_cell(name text, writer xid, on_device text, stored text, given boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  earlier CONSTANT int8[] := (SELECT shown[cardinality(shown) - 999:] FROM levada.own_cell WHERE cell = levada.cell_hash(name) AND NOT given);
  latest  CONSTANT int8[] := ARRAY[levada.value_hash(on_device), levada.value_hash(stored)];
BEGIN
  IF earlier IS NULL AND latest[1] = latest[2] THEN
    RETURN;
  END IF;
  INSERT INTO levada.own_cell VALUES (levada.cell_hash(name), writer, array_remove(array_remove(earlier, latest[1]), latest[2]) || latest)
  ON CONFLICT (cell) DO UPDATE SET (version, shown, touched) = (excluded.version, excluded.shown, excluded.touched);
  DELETE FROM levada.own_cell WHERE cell = ANY(ARRAY(
    SELECT cell FROM levada.own_cell WHERE touched < now() - interval '30 days' ORDER BY touched LIMIT 2 FOR UPDATE SKIP LOCKED));
END $$;
