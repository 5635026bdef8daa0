# `load` took comments for headers, and for rows of names

> Area: backups, the commands and Python. Status: fixed in part.

- **Found by** a tester of the fixes to the tools, who compared 81 files with 0.2.0.
- **How it showed:** `# source: OSM` or `# Berlin, Germany` over two columns was refused. With `--create`, `#1,2` or `#int,int` among numbers gave the graph text ids, and became an edge, with status 0.
- **Cause:** The rules that refuse `# driver seats` and keep `#rust,ann` judged a line without the rows around it.
- **Fix:** A line that begins like a comment decides the kind of ids only if all rows begin so. Two words with a space between them are a header only if both are known as names of columns. A list of the words of titles came first, and still refused `# source OSM`, which 0.2.0 loaded.
- **Cost:** `#1` among plain numbers needs quotes or `--ids text`. `# truck loads` may head capacities, and is still refused.
- **Test:** `a_comment_of_two_words_is_no_header`, `a_comment_among_numbers_gives_no_text_ids`

## Words that no list has

A tester then found `# Berlin,Germany` and `# node count` refused, which 0.2.0 loaded, and `# source,tons` loaded as edges, which it refused.

- **Fix:** The rows are asked first. Under unknown words they are edges if the graph has no capacities, or if a vertex would get two. They are refused if six or more vertices come once each, with the same few numbers up to 100.
  Only otherwise does spelling decide: two capitalised unknown words are a comment, and `source` begins a note between commas only before such a word.
- **Cost:** Under a comment of two words, edges that give each load just one of a few carriers with small ids need `--src 1 --dst 2`.
- **What is left:** A few rows say nothing, and a pipe's first row must not wait for more. Then `# kuorma paikat` has the very form of `# road network`, and `# berlin,germany` that of `# kuorma,paikat`. Refusing all would turn ordinary edge lists away.
- **Test:** `the_rows_tell_whether_unknown_words_head_capacities` and the one before it. Three cases of `test_any_two_words_of_a_comment_are_told_from_a_header` are expected to fail.
