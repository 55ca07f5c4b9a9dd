CREATE FUNCTION search_words(t text) RETURNS text[] IMMUTABLE STRICT LANGUAGE plpgsql AS $$
DECLARE
  separators text := '[\u0001-/:-@[-`{-\u00ac\u00ae-\u00bf\u00d7\u00f7\u0589\u05be\u060c\u061b\u061f\u06d4'
    '\u0964\u0965\u1361-\u1368\u2000-\u2bff\u2e00-\u303f\u30fb\ua700-\ua721'
    '\ufe00-\ufe6f\U0001cc00-\U0001d3ff\U0001d800-\U0001deff\U0001e95e-\U0001edff\U0001eebc-\U0001ffff]+';
  rare text := '\u1c80-\u1c8f\ua7cb-\ua7ff\U00010000-\U0001cbff\U0001df00-\U0001e8ff'
    '\U0001ee00-\U0001eebb\U0002f800-\U0002ffff';
BEGIN
  t := regexp_replace(t COLLATE "C", separators, ' ', 'g');
  -- Decompose each character by itself, and lowercase it. Letters of rare scripts stay as they are.
  SELECT string_agg(lower(normalize(regexp_replace(run[1], '[^ -~]', '\&' || chr(847), 'g'), NFKD) COLLATE "und-x-icu")
    || run[2], '' ORDER BY place) INTO t
  FROM regexp_matches(t COLLATE "C", format('([^%s]*)([%1$s]*)', rare), 'g') WITH ORDINALITY runs(run, place);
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
