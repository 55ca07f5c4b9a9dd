-- The largest fleet gets another slot of readings, and loses its oldest.
WITH now AS (SELECT nextval('next_slot')::int slot), fleet AS (SELECT id FROM inverter WHERE org_id = 1 ORDER BY id LIMIT 10000),
  gone AS (DELETE FROM reading USING now, fleet WHERE (inverter_id, reading.slot) = (fleet.id, now.slot - 30))
INSERT INTO reading SELECT id, slot, 2200 * random() FROM now, fleet;
