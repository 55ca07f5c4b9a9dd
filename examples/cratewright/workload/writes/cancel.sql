\set n random(1, 1000000000)
WITH changed AS (
  UPDATE "order" SET status = 'canceled', payment_status = 'refunded', updated_at = now()
  WHERE id = (SELECT id FROM "order" WHERE store_id = store_key(store_at(draw(:n, 70))) AND deleted_at IS NULL
                AND status = 'pending'
              ORDER BY created_at DESC LIMIT 1 FOR UPDATE SKIP LOCKED)
  RETURNING *
)
INSERT INTO event (id, store_id, resource_type, resource_id, name, actor_id)
SELECT nextval('new_id'), store_id, 'order', id, 'order.canceled', key('user', store_at(draw(:n, 70)), :n % 10) FROM changed;
