//! Every line is saved, refused or counted aloud, and none is saved as something else.

use super::*;

const NEW: &str = "--graph g --create matching";
const NAMES: &str = "--graph g --create matching --ids text";

#[test]
fn no_row_of_names_is_passed_over() {
    check(&[
        (NEW, "from,to\n#a,x\n##b,y\n", "insert,#a,x insert,##b,y"),
        (NEW, "#a x {}\nb y {}\n#c z {}\n", "insert,#a,x insert,b,y insert,#c,z"),
        (
            &format!("{NEW} --header true"),
            "w1,w2\nin,out\n\"from\",to\nx,y\n",
            "insert,in,out insert,from,to insert,x,y",
        ),
    ]);
    check_starts(&[
        (NAMES, "from,to\n# 1 quay,x\n", "! line 2: it may be a comment or a row"),
        (&format!("{NAMES} --header false"), "#a,x\nb,y\n", "! line 1 may be a comment or a row"),
        (NAMES, "src,dst,note\na,x,\"big\nb,y,no\nc,z,3\"\n", "! line 2: a quote is closed only in line 4"),
        (&format!("{NEW} --src 1 --dst 2"), "OSL,HAM\nHAM,12\n", "! its first line may be an edge"),
    ]);
}

#[test]
fn what_is_no_name_becomes_no_vertex() {
    for row in [
        "to,from",
        "from,to",
        "----,--",
        "b,#N/A",
        "b,\\N",
        "8.0,y",
        "4.5E+12,y",
        "4.5E12,y",
        "b,TBD",
        "Load ID,Carrier ID",
        "\"to\",\"from\"",
        "\"Big\" Joe,y",
    ] {
        check_starts(&[(NEW, &format!("from,to\na,x\n{row}\n"), "insert,a,x ! line 3")]);
    }
    check_starts(&[
        (NEW, "from,to\n1,2\nto,from\n", "insert,1,2 ! line 3: a second header"),
        (NEW, "5,6\ndst,src\n", "insert,5,6 ! line 2: a second header"),
        (NEW, "from,to\na,2\nb,NA\n", "insert,a,2 ! line 3"),
    ]);
    check(&[
        (NEW, "from,to\na, \"x\"\n\"8.0\",\"#N/A\"\n", "insert,a,x insert,8.0,#N/A"),
        (NEW, "from,to\n1,3E2\n1,300\n", "insert,1,3E2 insert,1,300"),
        (NEW, "from,to\na,\t\"x\" \n\u{feff}b,\"y, \"\" \"\n", "insert,a,x insert,b,\"y, \"\" \""),
        (NEW, "from,to\n1.2.3,5\n", "insert,1.2.3,5"),
        (NEW, "from,to\n26-01,5\n", "insert,26-01,5"),
    ]);
}

#[test]
fn printed_ids_load_back() {
    let parts =
        ["", "#", "%", " ", "a", "1", "0", ".0", ",", "\"", "```", "\u{feff}", "N/A", ";", "-", "+", "E", "left", "{}"];
    let names = parts.iter().flat_map(|a| parts.iter().flat_map(move |b| parts.map(|c| format!("{a}{b}{c}"))));
    for name in names.filter(|name| !name.is_empty()) {
        let ends = [[&*name, &name], [&name, "right"], ["to", &name]];
        let edges = ends.map(|[src, dst]| NamedUpdate::insert(src, dst));
        let rows = ends.map(|[src, dst]| csv_ends(&src.into(), &dst.into()));
        let text = format!("left,right\n{}\ny,x\n", rows.join("\n"));
        check(&[(NAMES, &text, &(edges.map(|it| it.to_string()).join(" ") + " insert,y,x"))]);
    }
    for name in ["1 ", "1.0", "+1", "1e0"] {
        let text = format!("left,right\n1,2\n{}\n", csv_ends(&name.into(), &"3".into()));
        check(&[(NEW, &text, &format!("insert,1,2 insert,{name},3"))]);
    }
}

#[test]
fn numbers_with_two_meanings_are_refused() {
    let cents = &*format!("{NEW} --decimals 2");
    check_starts(&[
        (cents, "1;2;3.500\n2;3;7,25\n", "! line 1"),
        (cents, "1;2;3.500\n", "! line 1"),
        ("", "# driver seats\n5 2\n", "! the names "),
        ("", "# Lkw;Plätze\n5;2\n", "! the names "),
        (BIDS, "# u v timestamp\n1 2 1700000000\n", "! choose columns"),
        (BIDS, "steel Acme 1.009,50\n", "! line 1 may be split"),
        (cents, "1;2;3.000\n", "! line 1"),
        (cents, "1;2;3.500\n2;3;7.25\n", "insert,1,2,350 insert,2,3,725"),
        (BIDS, "insert,1,2,0.0625\nblock,3,4,9000000\n", "insert,1,2,625 "),
        ("", "left,capacity\n5,2\n", "! only right vertices"),
        ("", "# driver,seats\n5,2\n", "! the names "),
        ("--graph routes --repeats sum", "5,6\n5,6\n", "! --repeats sum has no weights"),
        (&format!("{NEW} --objective min_cost"), "src,dst,weight,cost_usd\n1,2,3,4\n", "! several columns may hold"),
    ]);
}

#[test]
fn a_line_above_the_rows_that_may_be_one_is_refused() {
    check_starts(&[
        (NAMES, "a,x,\nb,y,late\nleft,right,note\nc,z,\n", "! line 1 may be a title or a row"),
        (NAMES, "# 5 dock,Acme\nsteel,40\n", "! line 1 may be a comment or a row"),
        (NEW, "#a,x\n#b,y\n", "! line 1 may be a comment or a row"),
    ]);
    check(&[(NAMES, "# Offers, by Ann\nThis week\nload,carrier\na,x\n", "insert,a,x")]);
}

#[test]
fn the_flag_that_a_refusal_names_settles_it() {
    for (flags, text, flag, rows) in [
        (NAMES, "from,to\n1.00,nan\n", "--verbatim-ids", "insert,1.00,nan"),
        (NEW, "a|b,40\n", "--delimiter ,", "insert,a|b,40"),
        (NEW, "Main Street 9,50\n", "--delimiter ,", "insert,Main Street 9,50"),
        (BIDS, "left,right,owner\n1,2,7\n", "--ignore-rest", "insert,1,2"),
        (ROUTES, "Source,Target,Type,Weight\n1,2,Directed,7\n", "--ignore 3", "insert,1,2,7"),
        ("", "load,carrier,comment\n1,2,cancelled\n", "--ignore 3", "insert,1,2"),
        ("", "op,src,dst,status\ninsert,1,2,cancelled\n", "--ignore 4", "insert,1,2"),
    ] {
        let refusal = read(flags, text.as_bytes()).replace('\'', "");
        assert!(refusal.starts_with('!') && refusal.contains(flag), "{refusal}");
        check(&[(&format!("{flags} {flag}"), text, rows)]);
    }
    check(&[
        ("", "op,src,dst,note\ndelete,1,2,cancelled\n", "delete,1,2"),
        ("", "src,dst,name\n1,2,D\n", "insert,1,2"),
    ]);
}

#[test]
fn under_a_header_no_column_stands_in_for_another() {
    for row in ["retire_right,12,40,", "capacity,12,40,", "block,12,40,900", "release,12,40,900"] {
        for flags in [BIDS, &format!("{BIDS} --ids text")] {
            check_starts(&[(flags, &format!("op,load,carrier,weight\n{row}\n"), "! line 2")]);
        }
    }
    check_starts(&[("", "op,src,dst,owner\nclaim,1,2,7\ninsert,3,4,\n", "! line 2")]);
    check(&[
        ("", "expire_left,1,@1800000000000\nblock,1,2,@5\n", "expire_left,1,@1800000000000 block,1,2,@5"),
        ("", "op,src,dst,until_ms\nblock,1,2,5\n", "block,1,2,@5"),
    ]);
}

#[test]
fn graph_formats_are_read_as_their_programs_write_them() {
    let costs = &*format!("{NEW} --objective min_cost --unmatched-cost 100");
    check(&[
        (BIDS, "1 2 {'box': {'weight': 3}, 'note': \"it's, 'weight': 4,\", 'weight': 5}\n", "insert,1,2,5"),
        (BIDS, "1 2 {'weight': np.float64(3.125)}\n", "insert,1,2,3125"),
        (BIDS, "New York\tKiel\t{'weight': 3}\n", "insert,New York,Kiel,3"),
        (NEW, "c d {}\n", "insert,c,d"),
        (costs, "1 2 {'weight': 90, 'cost': 30}\n", "insert,1,2,70"),
        (BIDS, "%%MatrixMarket matrix coordinate real general\n2 2 1\n1 1 2.000\n", "insert,1,1,2"),
    ]);
    check_starts(&[
        (BIDS, "1 2 {'box': {'weight': 3}}\n", "! line 1: the edge has attributes"),
        (costs, "1 2 {'weight': 90, 'cost_eur': 30}\n", "! line 1: several attributes"),
    ]);
    assert!(read(NAMES, b"M\xfcller a {}\nM\xf6ller b {}\n").starts_with("! line 1: src is"));
}

#[test]
fn a_sum_is_rounded_once() {
    let (flags, text) = (format!("{NEW} --decimals 2 --repeats sum"), &"1,2,0.014\n".repeat(4));
    check(&[
        (&flags, text, "insert,1,2 insert,1,2,3 insert,1,2,4 insert,1,2,6"),
        (&format!("{flags} --skip 3"), text, "insert,1,2,6"),
    ]);
}

#[test]
fn a_comment_of_two_words_is_no_header() {
    for comment in [
        "source: OSM",
        "carrier offers",
        "node list",
        "target graph",
        "from OSM",
        "source OSM",
        "load balancing",
        "Job assignments",
        "airport routes",
        "city Berlin",
    ] {
        check(&[(NEW, &format!("# {comment}\n1 2\n2 3\n"), "insert,1,2 insert,2,3")]);
    }
    for comment in ["Berlin, Germany", "source, OSM", "source,OSM", "author,Ann", "Roads of the north, city"] {
        check(&[(NEW, &format!("# {comment}\n1,2\n2,3\n"), "insert,1,2 insert,2,3")]);
    }
    for text in ["# truck, slots\n5,2\n", "# Lkw, Plätze\n5, 2\n", "# truck loads\n5 2\n", "# Lkw, Sitze\n5,2\n"] {
        check_starts(&[(NEW, text, "! the names ")]);
    }
}

#[test]
fn proper_names_and_tallies_are_comments_and_other_words_between_commas_are_headers() {
    check(&[("", "# Berlin,Germany\n1,2\n", "insert,1,2"), ("", "# node count\n1 2\n", "insert,1,2")]);
    for header in ["source,tons", "Source,Tons", "source,paikat", "kuorma,paikat", "Lkw,Plätze"] {
        check_starts(&[("", &format!("# {header}\n5,2\n"), "! the names ")]);
    }
}

#[test]
fn the_rows_tell_whether_unknown_words_head_capacities() {
    let (capacities, edges) = ("5,2\n6,3\n7,2\n8,2\n9,1\n10,3\n", "5,7\n5,3\n");
    for (words, delimiter) in [("kuorma,paikat", " "), ("Kuorma,Paikat", ","), ("node,count", " ")] {
        let text = format!("# {words}\n{capacities}").replace(',', delimiter);
        check_starts(&[
            ("", &text, "! the names "),
            ("--src 1 --capacity 2", &text, "capacity,5,2"),
            ("--src 1 --dst 2", &text, "insert,5,2"),
            ("--graph routes", &text, "insert,5,2"),
        ]);
    }
    check(&[
        ("", &format!("# tarjoukset,maanantai\n{edges}"), "insert,5,7 insert,5,3"),
        ("--graph routes", "# berlin,germany\n1,2\n", "insert,1,2"),
    ]);
}

#[test]
fn a_comment_among_numbers_gives_no_text_ids() {
    for flags in ["", NEW] {
        check(&[(flags, "src,dst\n#int,int\n#id,id\n3,4\n#a,b\n5,6\n", "insert,3,4 insert,5,6")]);
        check_starts(&[
            (flags, "src,dst\n#1,2\n3,4\n", "! line 2: src is `#1`"),
            (flags, "#1,2\n3,4\n", "! line 1: src is `#1`"),
            (flags, "src,dst\n3,4\n#1,2\n", "insert,3,4 ! line 3: src is `#1`"),
        ]);
    }
    check(&[
        (NEW, "src,dst\n#1,2\n#3,4\n", "insert,#1,2 insert,#3,4"),
        (NEW, "src,dst\n\"#1\",2\n3,4\n", "insert,#1,2 insert,3,4"),
        (NEW, "src,dst\n#a,x\n3,4\nb,5\n", "insert,#a,x insert,3,4 insert,b,5"),
        (NAMES, "src,dst\n#1,2\n3,4\n", "insert,#1,2 insert,3,4"),
    ]);
}

#[test]
fn one_way_edges_go_into_an_undirected_graph_only_if_that_is_asked_for() {
    let refusal = "! the graph is not directed, and edges go only one way (1)";
    let arcs = "p sp 3 3\na 1 2 5\na 2 1 5\na 2 3 7\n";
    check_starts(&[
        ("--graph routes", arcs, refusal),
        ("--graph routes", "p sp 3 2\na 1 2 4\na 2 3 6\n", "insert,1,2,4 insert,2,3,6"),
        ("--graph routes --repeats min", arcs, "insert,1,2,5"),
        ("--graph roads --create betweenness --directed", arcs, "insert,1,2,5"),
        ("--graph routes", "p sp 2 3\na 1 2 5\na 2 1 5\na 2 1 5\n", "insert,1,2,5"),
    ]);
}
