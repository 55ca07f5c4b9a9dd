-- A shopper places an order. Stock rows are locked in order, so that two checkouts cannot deadlock.
\set n random(1, 1000000000)
WITH cart AS MATERIALIZED (
  SELECT store_at(draw(:n, 70)) AS s, nextval('new_id') AS o
), placed AS (
  INSERT INTO "order" (id, store_id, display_id, customer_id, location_id, status, currency_code, total, shipping_address, ship_by)
  SELECT key('order', s, o), store_key(s), o, key('cus', s, buyer_of(s, o)), key('sloc', s, o % 2),
         CASE WHEN :n % 25 = 0 THEN 'requires_action' ELSE 'pending' END::order_status,
         'eur', total_of(s, o), address_of(s, buyer_of(s, o)), current_date + 1 + :n % 4
  FROM cart RETURNING *
), items AS (
  INSERT INTO order_line_item
  SELECT key('ordli', s, o * 4 + j), key('order', s, o), key('variant', s, v), initcap(prose(s, v / 3, 20, 3)), 1, price_of(s, v)
  FROM cart, generate_series(0, lines(s, o) - 1) j, variant_in(s, o, j) v RETURNING variant_id
), reserved AS (
  UPDATE inventory_level SET reserved_quantity = reserved_quantity + 1, updated_at = now()
  WHERE (variant_id, location_id) IN (
    SELECT variant_id, location_id FROM inventory_level
    WHERE variant_id = ANY (ARRAY(SELECT variant_id FROM items)) AND location_id = (SELECT location_id FROM placed)
    ORDER BY variant_id FOR UPDATE)
), paid AS (
  INSERT INTO payment SELECT key('pay', s, o), id, 'pp_card', total FROM cart, placed
), logged AS (
  INSERT INTO event (id, store_id, resource_type, resource_id, name) SELECT o, store_id, 'order', id, 'order.placed' FROM cart, placed
)
INSERT INTO daily_sales SELECT store_id, current_date, 1, total FROM placed
ON CONFLICT (store_id, day) DO UPDATE SET orders = daily_sales.orders + 1, revenue = daily_sales.revenue + excluded.revenue;
