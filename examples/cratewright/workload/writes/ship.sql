\set n random(1, 1000000000)
WITH changed AS (
  UPDATE "order" SET status = 'completed', fulfillment_status = 'shipped', updated_at = now()
  WHERE id = (SELECT id FROM "order" WHERE store_id = store_key(store_at(draw(:n, 70))) AND deleted_at IS NULL
                AND status = 'pending' AND payment_status = 'captured'
              ORDER BY ship_by, display_id LIMIT 1 FOR UPDATE SKIP LOCKED)
  RETURNING *
), shipped AS (
  INSERT INTO fulfillment SELECT key('ful', store_at(draw(:n, 70)), nextval('new_id')), id, location_id, 'TR' || :n, now() FROM changed
)
INSERT INTO event (id, store_id, resource_type, resource_id, name, actor_id)
SELECT nextval('new_id'), store_id, 'order', id, 'order.shipped', key('user', store_at(draw(:n, 70)), :n % 10) FROM changed;
