package fares

import "strings"

// The lists that documents draw from, with the commonest first.
var (
	airports = strings.Fields(`ATL DXB DFW LHR HND DEN IST LAX ORD DEL CDG JFK CAN AMS MAD FRA SIN MCO LAS ICN CLT PVG PEK SZX
		BKK MIA SEA BOM SFO BCN EWR CGK PHX MEX MNL KUL DOH IAH YYZ GRU JED LGW FCO BOS HKG BOG SYD MUC BLR MSP DUB LIS ZRH
		VIE PMI MAN CPH OSL ARN ATH BRU HEL WAW PRG BUD YVR YUL CUN LIM SCL EZE GIG JNB CPT CAI NBO ADD LOS CMN AUH RUH TLV
		NRT KIX TPE SGN HAN DPS MEL BNE AKL PER HNL ANC SLC SAN TPA PDX AUS BNA EDI GVA NCE MXP OPO AGP HAM BER KRK KEF`)
	carriers = strings.Fields(`AA DL UA WN FR LH BA AF EK TK U2 QR KL AC CZ MU 6E NH JL SQ CX QF LA IB AS B6 W6 SK AY LX OS TP EI
		AZ ET MS SV EY KE OZ TG VN MH GA NZ AM AV CM VS LO`)
	aircraft      = strings.Fields(`320 738 321 32N 7M8 319 789 77W 359 333 E90 788 32Q 223 CR9 AT7 772 388 339 E75 763 DH4`)
	cabins        = strings.Fields(`ECONOMY ECONOMY ECONOMY PREMIUM_ECONOMY BUSINESS FIRST`)
	currencies    = strings.Fields(`USD EUR GBP JPY INR CAD AUD BRL SGD CHF MXN AED SEK KRW`)
	countries     = strings.Fields(`US GB DE IN FR CN JP BR ES IT CA AU MX NL KR TR SE PL SG AE ZA NG EG AR CO ID VN PT IE NO`)
	sources       = strings.Fields(`GDS NDC direct aggregator charter`)
	travelerTypes = strings.Fields(`ADULT ADULT ADULT CHILD SENIOR STUDENT INFANT`)
	mailHosts     = strings.Fields(`example.com mail.example example.org post.example example.net inbox.example corp.example`)
	givenNames    = strings.Fields(`Maria James Wei Mohammed Anna David Sofia Jose Yuki Priya John Fatima Daniel Elena Ahmed Emma Luca
		Olivia Carlos Mei Noah Aisha Thomas Camille Hiroshi Ananya Lucas Ingrid Omar Chloe Mateo Zeynep Ivan Amara Felix Isabel
		Kwame Hannah Rahul Giulia Sven Leila Minjun Beatriz Patrick Nadia Andrzej Siobhan Diego Thandiwe Viktor Margaret Arjun
		Noor Sebastian Linh Emeka Katarzyna Joao Freya Tariq Valentina Dmitri Sakura Henrik Rosa Callum Yasmin Pierre Esther`)
	familyNames = strings.Fields(`Smith Wang Garcia Kumar Mueller Silva Kim Nguyen Johnson Li Rossi Martin Sato Khan Brown Lopez Singh
		Ivanov Yilmaz Chen Williams Dubois Kowalski Santos Tanaka Ali Jones Fernandez Patel Schmidt Andersson Okafor Park Murphy
		Bianchi Hernandez Zhang Taylor Novak Oliveira Suzuki Hassan Jansen Papadopoulos Wilson Sharma Nielsen Mensah Cohen Tran
		Moreau Gonzalez Virtanen Dlamini Campbell Romano Petrov Watanabe Haddad Fischer Costa Reyes Horvath Lindqvist Adeyemi`)
	extras = strings.Split(`Checked bag 23 kg|Seat selection|Priority boarding|Cabin bag|Extra legroom|Travel insurance|Hot meal|`+
		`Lounge access|Wi-Fi pass|Fast track security|Second bag 32 kg|Flexible ticket|Sports equipment|Vegetarian meal|`+
		`Carbon offset|Airport transfer|Pet in cabin|Unaccompanied minor|Musical instrument|Wheelchair assistance`, "|")
	ruleSubjects = strings.Split(`Changes|Refunds|Cancellations|Name corrections|Upgrades|Stopovers|Seat requests|Extra bags|`+
		`Reroutings|Partial refunds of unused taxes|Standby requests|Mileage claims`, "|")
	ruleVerbs = strings.Split(`are permitted for a fee until|are not allowed within|are free of charge up to|must be requested at least|`+
		`need the carrier's approval from|incur the fare difference after|are handled by the issuing agent for`, "|")
	ruleEnds = strings.Split(`hours before departure|days after ticketing|hours of booking|days before the first flight|`+
		`hours after a schedule change|days from the date of issue|minutes before check-in closes`, "|")
)
