\set n random(1, 1000000000)
WITH changed AS (
  UPDATE "order" SET status = 'pending', payment_status = 'captured', updated_at = now()
  WHERE id = (SELECT id FROM "order" WHERE store_id = store_key(store_at(draw(:n, 70))) AND deleted_at IS NULL
                AND status <= 'requires_action' AND payment_status <= 'authorized'
              ORDER BY created_at LIMIT 1 FOR UPDATE SKIP LOCKED)
  RETURNING *
), paid AS (
  UPDATE payment SET captured_at = now() WHERE order_id = (SELECT id FROM changed) AND deleted_at IS NULL
)
INSERT INTO event (id, store_id, resource_type, resource_id, name, actor_id)
SELECT nextval('new_id'), store_id, 'order', id, 'payment.captured', key('user', store_at(draw(:n, 70)), :n % 10) FROM changed;
