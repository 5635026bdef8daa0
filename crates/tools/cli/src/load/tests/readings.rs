//! The tables in `readings.txt`, which Python must read in the same way.

use std::collections::BTreeMap;

use roundhouse_client::Op;

use super::*;

const READINGS: &str = include_str!("../../../../../../python/tests/readings.txt");

/// The flags for options such as `weight=cost verbatim_ids`.
fn flags_of(options: &str) -> String {
    let flag = |option: &str| match option.split_once('=').unwrap_or((option, "")) {
        ("ignore", "") => " --ignore-rest".into(),
        ("measure", measure) => format!(" --create {measure}"),
        (name, value) => format!(" --{} {value}", name.replace('_', "-")),
    };
    options.split_whitespace().map(flag).fold("--graph g".into(), |flags, flag: String| flags + &flag)
}

/// The edges that a graph has after the load, in order.
fn edges_after(graph: &str, options: &str, text: &str) -> Result<String> {
    let (_file, load) = command(&flags_of(options), text.as_bytes());
    let definition = match graph {
        "" => load.source.likely_definition()?,
        _ => command(&flags_of(graph), b"").1.source.likely_definition()?,
    };
    let (rules, mut edges) = (definition.rules(), BTreeMap::new());
    load.source.read(&definition, &ProgressBar::hidden(), drop, |row| {
        if let Some(named) = row.update() {
            let ([src, dst], weight) = (named.ends(), rules.decimal(rules.written(named.update.weight)).to_f64());
            edges.insert(format!("{src}>{dst}"), (named.update.op == Op::Insert).then_some(weight));
        }
        true
    })?;
    Ok(Vec::from_iter(edges.iter().filter_map(|(ends, weight)| Some(format!("{ends}:{}", (*weight)?)))).join(" "))
}

fn unescaped(text: &str) -> String {
    let mut parts = text.split("\\u");
    let start = parts.next().unwrap().to_owned();
    let character = |code| char::from_u32(u32::from_str_radix(code, 16).unwrap()).unwrap();
    parts.fold(start, |text, part| format!("{text}{}{}", character(&part[..4]), &part[4..]))
}

#[test]
fn load_reads_the_tables_that_python_is_tested_with() {
    let cases = Vec::from_iter(READINGS.lines().filter(|line| !line.is_empty() && !line.starts_with('#')));
    assert!(cases.len() > 30);
    for case in cases.into_iter().map(unescaped) {
        let [graph, options, table, expected] = Vec::from_iter(case.split('|').map(str::trim))[..] else {
            panic!("{case} should have four parts")
        };
        let outcome = edges_after(graph, options, &(table.replace(" / ", "\n") + "\n")).map_err(|it| format!("{it:#}"));
        match expected.strip_prefix("! ") {
            Some(words) => {
                let words =
                    words.strip_suffix('=').map_or(words.into(), |name| format!("--{}", name.replace('_', "-")));
                assert!(outcome.as_ref().is_err_and(|refusal| refusal.contains(&words)), "{case}: {outcome:?}");
            }
            None => assert_eq!(outcome.as_deref(), Ok(expected), "{case}"),
        }
    }
}

#[test]
fn a_load_may_go_on_between_the_two_directions_of_a_row() {
    let flags =
        "--graph g --create betweenness --directed --weight cost --reverse-weight 4 --closed-ways delete --skip 1";
    check(&[(flags, "source,target,cost,reverse_cost\n1,2,4,6\n2,3,-1,5\n", "insert,2,1,6 insert,3,2,5 delete,2,3")]);
}

#[test]
fn a_new_matching_does_not_pass_over_weights_or_maximise_the_costs_of_dimacs() {
    const NEW: &str = "--graph g --create matching";
    let assignment = "p asn 4 1\nn 1\na 1 3 5\n";
    check_starts(&[
        (NEW, "load,carrier,price\n1,40,5\n", "! a matching without weights would pass over `price`"),
        (BIDS, assignment, "! the graph has weights, which may be in `cost`"),
        (&format!("{NEW} --objective min_cost --unmatched-cost 100"), assignment, "insert,1,3,95"),
    ]);
}

#[test]
fn a_matrix_is_read_by_its_ids_or_by_its_places() {
    let costs = "--graph g --create matching --matrix --objective min_cost --unmatched-cost 100";
    let gains = "--graph g --create matching --matrix --objective max_weight";
    check(&[
        (costs, "5 0\ninf 7\n", "insert,0,0,95 insert,0,1,100 withdraw,1,0 insert,1,1,93"),
        (&format!("{costs} --skip 3"), "5,0\n6,7\n", "insert,1,1,93"),
        (gains, "load;Acme;Baltic\nsteel;0;9,5\n", "withdraw,steel,Acme insert,steel,Baltic,950"),
        (&format!("{gains} --header true"), "0,40,41\n7,5,\n", "insert,7,40,5 withdraw,7,41"),
    ]);
    check_starts(&[
        (costs, "Acme,Baltic\n5,7\n", "! the matrix's first line may hold ids"),
        (costs, "0,1,2\n5,7,9\n", "! the matrix's first line may hold ids"),
        (costs, "5,7\n5,\n", "insert,0,0,95 insert,0,1,93 insert,1,0,95 ! line 2: a cell is empty"),
        (costs, "5,7\n5\n", "insert,0,0,95 insert,0,1,93 ! line 2: it should have 2 fields"),
        ("--graph g --create matching --matrix", "5,7\n", "! a matrix may hold costs or gains"),
    ]);
    for text in ["5,7,1,2\n", ",40,41,42\n1,5,6,7\n", "2\n5 7 1 2\n"] {
        assert!(read(BIDS, text.as_bytes()).ends_with("add --matrix"), "{text}");
    }
}

#[test]
fn an_empty_row_of_a_matrix_gives_no_later_row_another_number() {
    let costs = "--graph g --create matching --matrix --objective min_cost --unmatched-cost 100";
    let refused = "insert,0,0,95 insert,0,1,93 ! line 2: all cells are empty";
    check_starts(&[
        (costs, "5,7\n,\n1,2\n", refused),
        (costs, "5,7\n\"\",\"\"\n1,2\n", refused),
        (costs, "5\t7\n\t\n1\t2\n", refused),
        (&format!("{costs} --skip-bad-rows"), "5,7\n,\n1,2\n", refused),
        (&format!("{costs} --skip 3"), "5,7\n,\n1,2\n", "! line 2: all cells are empty"),
        (costs, ",\n5,7\n", "! line 1: all cells are empty"),
    ]);
    check(&[
        (costs, "5,7\n\n1,2\n,\n", "insert,0,0,95 insert,0,1,93 insert,1,0,99 insert,1,1,98"),
        (costs, ",40,41\n,,\n3,5,7\n", "insert,3,40,95 insert,3,41,93"),
    ]);
}

#[test]
fn a_bad_line_that_is_partly_saved_gets_no_advice_to_skip() {
    let matrix = "--graph g --create matching --matrix --objective min_cost";
    let streets = "--graph g --create betweenness --directed --weight cost --reverse-weight back";
    for (flags, text, must_start_over) in [
        (matrix, ",40,41\n1,5,x\n2,6,7\n", true),
        (streets, "src,dst,cost,back\n1,2,5,x\n2,3,1,6\n", true),
        (streets, "src,dst,cost,back\n1,2,5,5\n2,3,x,6\n", false),
    ] {
        let (_file, load) = command(flags, text.as_bytes());
        let error = load.read(drop).unwrap_err();
        assert!(format!("{error:#}").contains("`x`"), "{error:#}");
        assert_eq!(error.is::<StartOver>(), must_start_over, "{text}");
    }
}

#[test]
fn a_number_in_another_spelling_gives_no_graph_text_ids() {
    for id in ["１２", "about 12"] {
        let text = format!("load,carrier\n13,40\n{id},41\n");
        check_starts(&[("--graph g --create matching", &text, &format!("insert,13,40 ! line 3: src is `{id}`"))]);
    }
}

#[test]
fn a_direction_that_no_row_has_is_deleted_last_if_that_is_asked_for() {
    let unasked = "--graph g --create betweenness --directed --one-way oneway";
    let streets = &*format!("{unasked} --closed-ways delete");
    let text = "src,dst,oneway\n1,2,yes\n2,1,yes\n2,3,yes\n2,3,yes\n";
    check(&[
        (streets, text, "insert,1,2 insert,2,1 insert,2,3 insert,2,3 delete,3,2"),
        (unasked, text, "insert,1,2 insert,2,1 insert,2,3 insert,2,3"),
        (&format!("{unasked} --closed-ways keep"), text, "insert,1,2 insert,2,1 insert,2,3 insert,2,3"),
        (&format!("{streets} --skip 4"), text, "delete,3,2"),
        (&format!("{streets} --skip 5"), text, ""),
        (streets, "src,dst,oneway\nKiel,Bonn,-1\n", "insert,Bonn,Kiel delete,Kiel,Bonn"),
    ]);
}

#[test]
fn a_table_of_demand_is_read_by_its_amounts() {
    let city = "--graph g --create betweenness --demand --amount trips";
    let text = "origin,destination,trips\n1,2,600\n2,1,0\n3,3,9\n1,2,50\n";
    check_starts(&[
        (city, text, "demand,1,2,600 demand,2,1,0 ! line 5: the demand 1,2 is 50 here, and 600 in an earlier row"),
        ("--graph routes --amount trips", text, "! --amount needs a graph that is created with --demand"),
    ]);
    check(&[(&format!("{city} --repeats sum --decimals 2"), text, "demand,1,2,600 demand,2,1,0 demand,1,2,650")]);
}

#[test]
fn a_column_of_ops_covers_no_other_column() {
    let text = "op,src,dst,is_deleted\ninsert,1,2,true\n";
    check_starts(&[("", text, "! `is_deleted` may mark rows as deleted"), ("--ignore 4", text, "insert,1,2")]);
}

#[test]
fn a_matrixs_totals_become_no_vertex() {
    let gains = "--graph g --create matching --matrix --objective max_weight";
    for name in ["Total", "Grand Total", "All", "\"Sum\""] {
        let refusal = read(gains, format!(",Acme,{name}\nsteel,5,5\n").as_bytes());
        assert!(refusal.starts_with("! ") && refusal.contains("a column of totals"), "{refusal}");
        let refusal = read(gains, format!(",Acme\nsteel,5\n{name},5\n").as_bytes());
        assert!(refusal.starts_with("insert,steel,Acme,5 ! ") && refusal.contains("a row of totals"), "{refusal}");
    }
    check(&[(&format!("{gains} --verbatim-ids"), ",Total\nAll,5\n", "insert,All,Total,5")]);
}

#[test]
fn no_graph_format_loses_or_gains_a_direction() {
    let directed = "--graph g --create betweenness --directed";
    let general = |rows| format!("%%MatrixMarket matrix coordinate integer general\n3 3 3\n1 2 5\n2 3 7\n{rows}\n");
    check_starts(&[
        ("--graph routes", &general("3 1 2"), "! the graph is not directed"),
        ("--graph routes", &general("1 3 2"), "insert,1,2,5 insert,2,3,7 insert,1,3,2"),
        (directed, &general("3 1 2"), "insert,1,2,5 insert,2,3,7 insert,3,1,2"),
        (directed, "p edge 3 2\ne 1 2\ne 2 3\n", "! DIMACS's edges go both ways"),
    ]);
}
