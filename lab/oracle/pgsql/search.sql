CREATE FUNCTION search_words(t text) RETURNS text[] IMMUTABLE STRICT LANGUAGE plpgsql AS $$
DECLARE
  separators text := '[\u0001-/:-@[-`{-\u00a9\u00ab\u00ac\u00ae-\u00b4\u00b6-\u00b9\u00bb-\u00bf'
    '\u00d7\u00f7\u0589\u05be\u060c\u061b\u061f\u06d4\u0964\u0965\u1361-\u1368'
    '\u2000-\u2070\u2072-\u207e\u2080-\u208f\u209d-\u2101\u2116-\u2118\u211e-\u2123\u2139-\u213b\u214a-\u214d'
    '\u214f-\u215f\u2189-\u2bff\u2e00-\u2e7f\u2fe0-\u3004\u3008-\u3020\u302a-\u3030\u303d-\u303f\u30fb'
    '\ua700-\ua716\ua720\ua721\ufe00-\ufe6f'
    '\U0001cc00-\U0001d3ff\U0001d800-\U0001deff\U0001e95e-\U0001edff\U0001eebc-\U0001ffff]+';
  signs text := '[\u00aa\u00b5\u00ba\u2071\u207f\u2090-\u209c\u2102-\u2115\u2119-\u211d\u2124-\u2138\u213c-\u2149'
    '\u214e\u2160-\u2188\u2e80-\u2fdf\u3005-\u3007\u3021-\u3029\u3031-\u303c\ua717-\ua71f]';
  rare text := '\u1c80-\u1c8f\ua7cb-\ua7ff\U00010000-\U0001cbff\U0001df00-\U0001e8ff'
    '\U0001ee00-\U0001eebb\U0002f800-\U0002ffff';
BEGIN
  t := regexp_replace(t COLLATE "C", separators, ' ', 'g');
  t := regexp_replace(t COLLATE "C", signs, ' \& ', 'g');
  -- Decompose each character by itself, and lowercase it. Letters of rare scripts are lowercased below, by a table.
  SELECT string_agg(lower(normalize(regexp_replace(run[1], '[^ -~]', '\&' || chr(847), 'g'), NFKD) COLLATE "und-x-icu")
    || run[2], '' ORDER BY place) INTO t
  FROM regexp_matches(t COLLATE "C", format('([^%s]*)([%1$s]*)', rare), 'g') WITH ORDINALITY runs(run, place);
  IF t COLLATE "C" ~ format('[%s]', rare) THEN
    SELECT translate(t, string_agg(chr(c), ''), string_agg(chr(c + distance), '')) INTO t FROM (VALUES
      (7305, 7305, 1, 1), (42955, 42955, 1, -42343), (42956, 42970, 2, 1), (42972, 42972, 1, -42561),
      (42997, 42997, 1, 1), (66560, 66599, 1, 40), (66736, 66771, 1, 40), (66928, 66965, 1, 39),
      (68736, 68786, 1, 64), (68944, 68965, 1, 32), (71840, 71871, 1, 32), (93760, 93791, 1, 32),
      (93856, 93880, 1, 27)) capitals(first, last, step, distance), generate_series(first, last, step) c;
  END IF;
  -- Drop the accents, and spell the letters that do not decompose.
  t := regexp_replace(t COLLATE "C", '[\u00ad\u0300-\u036f\u0591-\u05c7\u0640\u064b-\u065f\u0670\ufeff]', '', 'g');
  t := translate(replace(replace(replace(t, 'ß', 'ss'), 'æ', 'ae'), 'œ', 'oe'), 'ðđħıłøς', 'ddhiloσ');
  -- Each ideograph is a word.
  t := regexp_replace(t COLLATE "C", '[\u3400-\u9fff\U00020000-\U0003ffff]', ' \& ', 'g');
  RETURN array_remove(regexp_split_to_array(t COLLATE "C", separators), '');
END $$;

CREATE FUNCTION search_matches(has text[], wanted text[]) RETURNS boolean IMMUTABLE STRICT LANGUAGE sql AS $$
  SELECT cardinality(wanted) = 0 OR has @> trim_array(wanted, least(cardinality(wanted), 1))
    AND EXISTS (SELECT FROM unnest(has) word WHERE starts_with(word, wanted[cardinality(wanted)]))
$$;
